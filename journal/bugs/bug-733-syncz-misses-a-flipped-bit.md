# Bug 733: `/syncz` passes though a bit of a batch has flipped (open)

**Found** in the fix of [bug 620](bug-620-syncz-passes-without-batches.md). [An independent test](../reviews/review-of-storage.md) showed it on real processes.

**How it shows.** One bit of an old batch is flipped, and the file keeps its size and date. 25 s later `/syncz` passes, and the batch is still damaged. If the date changes, the batch is mended.
A builder that passes is promised to have every batch. A batch is lost if this has happened at all the other builders, its pieces are gone, and the operator wipes the last good copy.

**Cause.** A review reads a file only if its size or date has changed.

**No fix was built.** An exact answer needs every byte read for each probe, and a builder may have 60 GB. Reading the files in turn, in the background, would bound the wrong answer to one round: about three hours for 60 GB at 6 MB/s.
That is the next thing to try. It needs measuring beside a builder's syncs at full size.

**Test.** `TestAReviewFindsABitThatFlippedUnseen` is expected to fail.
