# Bug 773: a dispute that had passed kept a far relay from sending its log

**Found by** an independent test of the fix of [bug 752](bug-752-a-far-relay-never-sends-its-log.md). On real processes, built with the conformance rig's settable clock.

**How it showed.** Among two builders, a relay restarted with its clock 1 s fast. Its lines took 500 ms, and a few seconds later 800 ms. The ten items in its log expired, in both runs.

**Cause.** Its peers first denied its clock, and then were too slow to. So it had nothing to guess, and only a confirmation could end the dispute. A disputed clock names no segment.

**Fix.** If a clock was never confirmed, the dispute ends once most peers no longer deny it and its error is bounded. It is still not trusted.

**Test.** `TestAFarRelaySendsItsLogThoughItsClockWasOnceDisputed`. The real case now loses nothing.

**Cost.** None found.
