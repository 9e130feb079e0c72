# Bug 635: a builder never replaced an index whose folder was deleted (closed)

**Found** by the same tests as [bug 634](bug-634-index-dead-after-a-full-disk.md).

**How it showed.** After `rm -r lookups`, every lookup and fate was 503 until a restart. The log said nothing, and the probes passed.

**Cause.** A failed write was repeated for ever, as if every error were a full disk. ENOENT never passes, and nor may ESTALE or EIO for a file that is open.

**Fix.** Once a write has been stuck until the index has no room for the newest batch, the builder reports that, abandons the database, and opens it again. This needs no timer, and no list of errors.

**Test.** `TestAnIndexWhoseFolderIsDeletedIsMadeAgain` failed without the fix. The first case now passes on real processes.

**Cost.** The query that finds the index stalled gets 503. What was only in memory is indexed again.
