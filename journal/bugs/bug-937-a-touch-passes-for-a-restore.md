# Bug 937: a touch or a slow write passed for a restore (closed)

**Found by** [an independent test](../reviews/review-of-first-clocks-turns-and-restores.md), on real processes.

**How it showed.** After `touch` on every stopped node's files, all took themselves for copies and the chain stood (3 of 3). A write that stalled for 2.5 s misled a builder in the same way (2 of 2).

**Cause.** The second fix of [bug 724](bug-724-a-backup-restored-in-place.md) took a file that was dated over 2 s after its birth for one that `cp` had written over.

**Fix.** That fix is undone, with its rule for young locks and its changes to the rollbacks of the lab and the outside check.

**Cost.** Bug 724 is open again for tools that drop the dates.

**Test.** `TestAFileThatWasWrittenLongAfterItsBirthIsNoCopy` failed before. Both cases now pass on real processes, in one run each.
