# Bug 853: Go's `SendInOrder` told items as declined that were then included (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** A relay logged a bundle and was killed. At a second call another relay's application declined the items, and the error did not wrap `ErrUndecided`. The first relay returned, and both were included.

**Cause.** `unseen` was taken to show that no earlier call had sent a living item. A dead relay's log is unseen too. This was left of bug 615.

**Fix.** It waits for the items' fates, as Python does, unless no relay could ever have taken the bundle.

**Cost.** A call whose bundle is declined returns only once its items have expired.

**Test.** `TestASecondCallWaitsForWhatADeadRelayMayHave`.
