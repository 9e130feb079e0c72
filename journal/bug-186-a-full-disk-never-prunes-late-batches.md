# Bug 186: a builder whose disk had filled with unwitnessed batches could not prune them

**Found by** a tester of the operator's tools, who attacked the fix of [bug 140](bug-140-pruned-before-it-was-served.md).

**How it showed.** Nothing was witnessed for 15 minutes, so nothing was pruned, and the disk filled. The batches were then served, but the chain stayed halted.

**Cause.** Their 11 minutes began when the witnessed height was saved, for which there was no room.

**Fix.** They begin when the batches are served. It costs nothing.

**Test.** `TestBatchesAreKeptFromWhenTheyWereServedThoughThatIsNotOnTheDisk`, in `internal/world/engine/validator`, fails without it.
