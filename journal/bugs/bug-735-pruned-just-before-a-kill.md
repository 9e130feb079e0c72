# Bug 735: batches that were pruned just before a kill counted as missing (closed)

**Found** in the fix of [bug 624](bug-624-pruned-batch-called-lost.md). [An independent test](../reviews/review-of-storage.md) showed it in virtual time.

**How it showed.** A builder that pruned was killed, and started with a higher `keep_batches`. It lacked nine batches, which nobody had.

**Cause.** It pruned at every block, and noted how far only once a minute and when it was stopped.

**Fix.** It writes the note before it deletes a batch. The write at a stop is gone.

**Test.** `TestABuilderThatIsKilledAsItPrunesDoesNotMissThoseBatches` failed without the fix. It was not run on real processes, which prune only after 13 minutes.

**Cost.** Two more syncs for each block, at a builder that prunes. A full disk is pruned though the note fails, and the next note makes up for it.
Releases before format 6 noted nothing, so what they pruned can't be told from a loss. The changelog says to raise the setting after the upgrade, and not with it.
