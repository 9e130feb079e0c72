# Bug 732: a relay deleted any file whose name ended in `.checkpoint` (closed)

**Found** by [an independent test of the fixes to storage](../reviews/review-of-storage.md), on real processes.

**How it showed.** An operator kept `trusted.checkpoint` in a relay's folder. The relay reported a damaged disk, and deleted the file within seconds.

**Cause.** The fix of [bug 605](bug-605-numbers-used-twice.md) took every such name for a checkpoint that it had set aside. That is the mistake of [bug 642](bug-642-stray-file-name.md).

**Fix.** It takes only the names that it gives.

**Test.** `TestAnOperatorsFileIsNoCheckpointThatWasSetAside`. On real processes the file now stays, and no damage is reported.

**Cost.** None.
