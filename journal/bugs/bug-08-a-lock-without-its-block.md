# Bug 8: a power cut during a vote stopped the chain

**Found by** the review at 2efa78f.

**How it showed.** The builders lost power while precommits were on their way. They came back locked on a block that none of them had.

**Cause.** The record of the lock was durable, and the log with the block was not: nobody synced its name, or its folder's. A log that needed mending was also deleted before the new one was written.

**Fix.** The log of bug 7. All that led to a signature is durable before that is made, names included, and no file is replaced before its successor is whole.

**Tests.** `TestNoPowerLossLeavesALockWithoutItsBlock`, in `internal/world/engine/comet`, cuts the power before every write of two heights, and starts a builder on what is left. It fails if the folder's sync is taken out, as does the test of `store.WAL`.
`conformance/run power-as-votes-fly` failed on the old code, and now passes, through 8 cuts.

**Cost.** One sync of the folder for each height. The two syncs after a builder's own votes have gone, since the signer has those.

**Attacked.** Someone who did not write it ran six councils of four for 70 s each, with random cuts, 381 stops that kept only what was synced, and one in 25 of the engine's writes failing.
No builder recorded two signatures at one step, and each chain went on. Of 2,062 disks taken as if the power had failed before a write, 321 had a lock above their tip, and each of those had its block.
That program is not in the tree. A long halt could still lose a lock's block: see bug 93, where that is mended.
By reading, a log that couldn't be read for 2 s at a start was taken for damaged, and written over. A test confirmed that the chain then stands for good, if it happens at every builder that has a locked block. Such a file is now set aside, and is tried again whenever a block is overdue: `TestALogThatCannotBeReadAtAStartIsReadLater` halts without that.

A second reviewer cut the power at each step of setting a file aside. The new file's name could reach the disk before the old one's, which lost the old records. The folder is now synced between the two: `TestALogThatIsSetAsideOutlivesAnErrorAndAPowerLossAtEveryStep`.
