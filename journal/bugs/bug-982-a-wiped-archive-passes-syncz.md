# Bug 982: a wiped archive passes `/syncz` without the batches that only it had (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After the wipe of [bug 981](bug-981-a-rollout-wipes-the-only-archive.md), the builder passed `/syncz` with `batches_missing` 0, and answered 503 for batch 10.

**Cause.** With `keep_batches = 0`, `Validator.Missing` leaves out the oldest batches if no builder has them.

**Why it is open.** On an empty disk, a wiped archive sees just what a new builder does that joins a network which has pruned. Counting those batches would make the new one fail `/syncz` for ever, and `TestBatchesCountAsMissingUntilEveryBuilderHasSaidThatItLacksThem` forbids that. A fix needs a record, outside the folder, of where the archive began. None was tried.

**Test.** `TestAWipedArchiveCountsTheBatchesThatOnlyItHad` is expected to fail.
