# Bug 56: builders that were locked on a lost block, or differed on a lost batch, needed operators

**Found by** the review at 2efa78f.

**The second is fixed.** A builder that kept running still had a lost batch's items in its ledger, so it refused every block that gave the batch up. With two such of four, nothing passed until they were restarted.
Now a builder that refuses such a block looks for the batch itself. If a quorum lack it, the keeper makes the ledger again from the disk, as a restart would.
`TestBuildersThatKeptRunningAgreeThatABatchIsLost`, in `internal/world/engine/comet`, hangs without that. It costs the builder its votes for as long as a start's catching up takes.

**The first is fixed where a builder's own record has the lock.** The block was only in the log, so with every log lost the chain halted, though the records and the batch were whole. The record now has the block and the quorum's prevotes,
in the same write as the precommit. A starting builder proposes that block at its turn, or hands it to consensus if a quorum has precommitted it. `TestBuildersThatAreLockedGoOnThoughEveryLogIsLost` shows both. Records without the block halt, as the next test shows.
It costs one more copy of each block and a quorum's prevotes in the sync before each precommit: by arithmetic about 1 MB at full size, which was not timed.

**It stays open where every copy of the block, or of its batch, is gone,** and the locks are known: a witness shows the votes of builders that have lost their disks, and has no block, or withholds it. No release is safe there.

The idea was to release them once every builder says that it lacks the block. Take four builders, of which two have precommitted it, and one is honest and has not. The fourth says that it has nothing.
It may be honest. Or it may have the block, those two precommits and its own, which is a valid commit. The other three can't tell these apart, and in the second case a release makes a second batch at that height.
Only denials by 2f + 1 builders show that no commit exists. With 3f + 1 builders those are a quorum, whose prevotes release the locks already.

So the halt stays, the status names it, and [operators](../../docs/operations.md#a-halt-with-every-builder-present) decide whether they trust each other.
`TestOperatorsReleaseBuildersThatAreLockedOnALostBlock` has the expected failure.

**Attacked.** Someone who did not write it read the path by which a builder makes its ledger again. A hostile proposer can name any height, but nothing happens unless this builder and a quorum lack that batch. No attack was run.
Another read the record with the block in it. It is one atomic write with the precommit, so a power cut leaves both or neither, and on a full disk the builder waits and signs nothing, as before. The block has one encoding, so its parts are whole when it is locked on.
The tests of power cuts and failing disks were run again with the race detector. That reader found no flaw in the argument above.

**Left to try.** Nothing that we know of, unless one assumes that no builder lies.

The argument was checked again, and stands. The status now gives the remedy too, as the marked test checks.
