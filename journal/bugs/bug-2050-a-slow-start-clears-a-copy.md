# Bug 2050: one start with a slow clock made a lone builder forget that its folder is a copy (closed)

**Found by** `TestASlowFirstStartMakesNoOldCheckpointAWordAtTheNext`, in real time under the race detector.

**How it showed.** Every folder was restored. The only builder started 10 minutes slow, and its relays disputed its clock. At its next start, with a right clock, it voted with no operator's word. Had the copies been old, it would have replaced final batches.

**Cause.** A lone builder's clock is a quorum's. By that clock the newest batch was sealed after the start, so the builder noted that the chain had gone on in this folder. The test usually stopped it before its first tick, which hid that.

**Fix.** A batch counts as sealed since the start only if it is not also sealed after the present moment.

**What stays.** A quorum's slow clocks reach the batch's date in the end, and nothing then tells it from a new one. That is [an edge of the fault model](../../docs/guarantees.md#the-fault-model).

**Test.** The same one. Its slow start now lasts 8 ticks, and it failed before the fix in virtual time too.
