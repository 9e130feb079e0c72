# Bug 982: a wiped archive passes `/syncz` without the batches that only it had (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After the wipe of [bug 981](bug-981-a-rollout-wipes-the-only-archive.md), the builder passed `/syncz` with `batches_missing` 0, and answered 503 for batch 10.

**Cause.** With `keep_batches = 0`, `Validator.Missing` left out the oldest batches if no builder had them.

**Fix.** That exception is gone. With any setting, a builder counts every batch that it is set to keep and lacks, but for those that it has pruned itself and no builder has.

**Cost.** A wiped archive looks like a new builder in a network that has pruned. So with `keep_batches = 0` both fail `/syncz` until they get every batch, or are set to keep no more than the network has. So does a folder that was pruned by a release which did not note that.

**Test.** `TestAWipedArchiveCountsTheBatchesThatOnlyItHad` fails without the fix. The two tests of [bug 177](bug-177-batches-of-a-builder-that-is-down.md) demanded the exception, and now ask the same of a builder that has pruned the batches itself. The first case was not run again on real processes.
