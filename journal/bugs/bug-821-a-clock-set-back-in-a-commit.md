# Bug 821: a clock that was set back during a commit put a builder to sleep

**Found by** an independent reading of the design, as a lead.

**How it showed.** In a test that leaves consensus as such a step of an hour would, the builder never began the next height, and a chain that needed it stood still.

**Cause.** CometBFT reads the wall clock as a commit begins, and again as it ends, and sleeps for the difference.

**Fix.** If a block is overdue, and consensus is still in its pause for longer than any pause lasts, the engine starts a new session.

**Test.** `TestAClockThatIsSetBackDuringACommitPutsNoBuilderToSleep` fails without it. It was not run on real processes.

**Cost.** None otherwise. After such a step the builder is late by a round's timeout and a second or two.
