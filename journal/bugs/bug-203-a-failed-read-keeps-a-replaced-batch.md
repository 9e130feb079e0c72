# Bug 203: a read that failed left a replaced batch to be served

**Found by** a tester who attacked the fixes of [bug 44](bug-44-replaced-batch.md), by reading.

**How it showed.** A builder came back with a batch that had been replaced, and the read of its notice failed once. It kept the batch, beside its own notice or the chain's, and would have served it as final.

**Cause.** A notice that could not be read was taken for gone when the batch was checked, and for present when the chain's was stored. A batch that could not be read passed its check.

**Fix.** Such a notice is checked against the next once it is read. Above the witnessed height, a batch is checked whenever a notice is stored that is not seen to be there already, and is set aside if it can't be read.

**Test.** `TestNoFailedReadLeavesAReplacedBatchToBeServed`, in `internal/world/engine/validator`, fails without it. The fix was not run on real processes.

**Cost.** A notice is read before it is written again. A true batch that can't be read is not served until it has been checked or fetched again.

**Attacked** by a tester who did not write it. On real processes a builder was restarted six times with two recent notices, two batches, or both, unreadable. Each time it reported the damage and recovered, and no wrong answer was seen. No batch had been replaced, so the bug's own case was not played.
