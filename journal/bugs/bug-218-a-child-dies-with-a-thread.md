# Bug 218: a test that ended a thread killed other tests' nodes

**Found by** CI.

**How it showed.** `TestARelayThatLostAnItemSaysSoAndTheWalletSendsItAgain` failed once: its relay refused connections until the item had expired. That run's logs were not kept.
The package's first 4 s were then run 25 times, with a line printed whenever a child ended unasked. In one run three nodes were killed, just as `TestRelaysThatStartGiveWayToOneThatRuns` ended.

**Cause.** Package `launch` has Linux kill a child when its parent dies. To Linux the parent is the thread that made the child, and Go ends a thread whose goroutine ends while locked to it.
That test does so, on whichever thread it happens to be. No node is affected outside the tests.

**Fix.** The goroutine that starts a child keeps its thread until the child has ended. It held one for the wait before, so that costs nothing. No existing test changed.

**Test.** `TestAChildOutlivesTheThreadThatAskedForIt` failed 50 times of 50 without it.

**What failed.** Running only those two tests together, cut short, never showed it in some 1,000 runs: it needs the others' many starts.

**Attacked** by a tester who did not write it. The launcher's tests passed 30 times, and a devnet that was killed, and one that was stopped, left none of their ten nodes behind. By reading, no caller relies on its own thread's settings reaching the child. Nothing was found.
