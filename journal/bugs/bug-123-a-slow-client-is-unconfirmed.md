# Bug 123: a healthy relay told slow clients `unconfirmed`

**Found by** a tester of the clients and connectors.

**How it showed.** In an idle network, 60 of 60 first submissions got 503 `unconfirmed` if the client's clock was 1.9 s behind, and 45 of 60 if its upload took 1.6 s. The items were carried, and a second try succeeded.

**Cause.** Since [bug 82](bug-82-shortages.md), a relay counts a client's 2 s from its `sent=`, in case the request has lain unread. It took that word even when it had left nothing unread, and so gave up before a receipt could come.

**Fix.** That word counts only for 2 s after the relay has itself been late for a timer, by over 50 ms.

**Test.** `TestARelayThatHasKeptTimeGivesEveryClientItsWholeWait`, in `internal/protocol/relay`, fails without it. `TestARelayThatWasLateAnswersWithinWhatIsLeftOfAClientsPatience` and bug 82's scenarios keep the other side.

In the first case all 660 submissions now succeed.

**Cost.** A client whose upload is slow may wait for that and 1.8 s more, as one without `sent=` always did. While a relay is late it still can't tell such a client from one that it kept waiting.

**Attacked** by a tester who did not write it, on real processes. The first case no longer shows: 660 of 660 succeed, on busy cores. A relay was also stopped for 0.4 or 0.9 s while a client sent, with ticks of 2 and 3 s. All 32 answers came within 2 s. By reading, a stall that ends before the next timer goes unseen, and is added to the wait.
