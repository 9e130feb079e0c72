# Bug 123: a healthy relay told slow clients `unconfirmed`

**Found by** a tester of the clients and connectors.

**How it showed.** In an idle network, 60 of 60 first submissions got 503 `unconfirmed` if the client's clock was 1.9 s behind, and 45 of 60 if its upload took 1.6 s. The items were carried, and a second try succeeded.

**Cause.** Since [bug 82](bug-82-shortages.md), a relay counts a client's 2 s from its `sent=`, in case the request has lain unread. It took that word even when it had left nothing unread, and so gave up before a receipt could come.

**Fix.** That word counts only for 2 s after the relay has itself been late for a timer, by over 50 ms.

**Test.** `TestARelayThatHasKeptTimeGivesEveryClientItsWholeWait`, in `internal/protocol/relay`, fails without it. `TestARelayThatWasLateAnswersWithinWhatIsLeftOfAClientsPatience` and bug 82's scenarios keep the other side.

In the first case all 660 submissions now succeed.

**Cost.** A client whose upload is slow may wait for that and 1.8 s more, as one without `sent=` always did. While a relay is late it still can't tell such a client from one that it kept waiting.
