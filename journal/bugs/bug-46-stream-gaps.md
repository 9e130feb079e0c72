# Bug 46: the stream skipped batches silently, and announced ones that could not be fetched

**Found by** the review at 2efa78f.

**How it showed.** After a long absence a builder's stream had batch 4 and then 12. After a loss it had a `batch` event for a file that was a 404.

**Cause.** The stream was told of whatever the keeper reached, and not of what it jumped or skipped.

**Fix.** The curtain accounts for every height: with a `batch` if the builder has stored it, and otherwise with a `gap` whose reason is `batches`.

**Test.** `TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce`.

**Cost.** Readers meet a new reason for a gap.

**Attacked.** Someone who did not write it took the fix out, and the test failed: the stream went from 5 to 20, and announced the batch that was not stored.
