# Bug 2270: a builder or follower that wakes from a suspend denies final items (open)

**Found by** an independent test, on real processes, with a library that shifts one process's clocks.

**How it shows.** After 12 s that the steady clock did not count, a node said 404 and `unseen` of an item that had been final for 12 s. That lasted 30 ms at a builder, and up to 2.5 s at a follower.

**Cause.** `chainSeat.caughtUp` and `hearsay.behind` measure freshness by the steady clock alone.

**Left to try.** Let freshness also end by the wall clock, or by the machine's uptime.

**Test.** `TestAFollowerThatWakesFromASuspendDeniesNoFinalBatch`. The builder's case has no test.
