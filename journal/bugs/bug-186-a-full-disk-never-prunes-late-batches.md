# Bug 186: a builder whose disk had filled with unwitnessed batches put off pruning them

**Found by** a tester of the operator's tools, who attacked the fix of [bug 140](bug-140-pruned-before-it-was-served.md).

**How it showed.** Nothing was witnessed for 15 minutes, so nothing was pruned, and the disk filled. The batches were then served, but the builder could not save that.
In the tester's runs a little room came free within 3 minutes, so pruning was only that much later. A disk on which something else takes every free block would halt the chain for good. That was not run.

**Cause.** Their 11 minutes began when the witnessed height was saved, for which there was no room.

**Fix.** They begin when the batches are served. It costs nothing.

**Test.** `TestBatchesAreKeptFromWhenTheyWereServedThoughThatIsNotOnTheDisk`, in `internal/world/engine/validator`, fails without it.

**Attacked** by a tester who did not write it. The first case was too long to play again. In a shorter one on real processes, where only the witnessed height could not be saved, the builder began to prune after 14 minutes and went on after a kill, while the build from before the fix pruned nothing above the saved height. A wholly full disk was not tried.
