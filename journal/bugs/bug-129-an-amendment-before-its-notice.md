# Bug 129: builders that were killed as they saved an amendment never voted again (fixed)

**Found by** the developer who mended [bug 126](bug-126-a-removal-dated-in-the-past.md), on playing its case again on real processes.

**How it showed.** All four builders were killed as they decided a block that removed a relay. Two came back with its amendment and without its notice, and said for good that their roster and their newest notice were of different times.
No node had that notice, and the other two were no quorum. The chain stood still, and acknowledged items expired.

**Cause.** A builder synced a block's amendment before its notice. One that starts with a roster ahead of its tip waits for the notice, since it must have missed a batch.

**Fix.** The notice goes first. The amendments before it are enough to check it, and a start takes its amendment from it.

**Test.** `TestAnAmendmentIsSavedOnlyAfterItsNotice` stops at each of the two writes, and failed before. On real processes the kill meets that moment only by chance.

**Cost.** None. A builder whose newest notice is damaged or deleted can still start so, and waits for a peer that has it.

**Attacked** by a tester who did not write it, on real processes. All four builders were killed just as one wrote to its roster's folder, ten times. The chain went on each time, and every item was included. No power was cut.
