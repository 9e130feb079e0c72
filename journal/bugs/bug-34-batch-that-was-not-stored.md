# Bug 34: a batch that could not be stored took its items with it

**Found by** the review at 2efa78f.

**How it showed.** A builder's disk was full for a moment. The items of its own batch were never sealed again, though the owner had been told to retry.

**Cause.** The machine counted items as sealed, and was not told that the write had failed.

**Fix.** `core.Unstored` tells it, before the owner has an answer. It counts the batches that have each item, since an owner may list one twice: simply forgetting the failed batch's items would seal again what a stored batch has.

**Tests.** `TestAnItemIsSealedAgainOnlyIfNoStoredBatchHasIt` and `TestWithNoChainAFullDiskCostsNoItemItsBatch`.

**Cost.** Eight bytes for each item that is sealed and alive. While its disk is full, a builder with no chain proves its whole pool at each seal.

**Attacked.** Someone who did not write it read it for a write that fails after its rename, and for a failure that is heard of during the next seal, and found no fault: the next batch takes the failed one's number, and replaces its file. They ran only its tests.
