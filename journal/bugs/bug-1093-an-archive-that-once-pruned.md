# Bug 1093: an archive that had once pruned took a later loss for pruning (closed)

**Found by** [an independent test](../reviews/review-of-archives-and-the-wait-to-hand-on.md) of the fix of bug 982, on real processes.

**How it showed.** A builder pruned, was set to keep everything, and fetched it all from another archive. It then lost the last copies of its oldest batches, passed `/syncz`, and said that they had been pruned.

**Cause.** Its note of what earlier lives had pruned was never lowered.

**Fix.** An archive lowers the note to its oldest batch, and saves it within a minute.

**Test.** `TestAnArchiveThatHasFetchedWhatItOncePrunedWouldMissThatAgain` fails without the fix. The first case takes over 15 minutes, and was not run again.
