# Bug 625: one read error at a start raised the alarm for a fork (closed)

**Found** by an independent test of what the code assumes of its disk, on real processes.

**How it showed.** The open of `roster/fork/value` failed with EIO. There was no such file, and the builder said that the chain had forked.

**Cause.** Any error was taken for damaged evidence.

**Fix.** An error that says nothing of the file stops the start, as it does for the log. A file that is there and can't be read is still evidence, since only a fork makes one.

**The same mistake elsewhere.** We went through every file that a start reads. [Bug 605](bug-605-numbers-used-twice.md) has the log and the replicas.

| after a failed read of | the node | and now |
| --- | --- | --- |
| the witnessed height, the roster, a relay's tip | took the disk for empty | does not start, unless the file itself is bad |
| a builder's notices above the witnessed height | took it that it had no rival branch | the same |
| a removed node's log or replicas | said that it had no seat, and left its items | goes on with the start, which names the error |
| `STOPPED` | let a key accept items that had signed its own end | does not start |
| a batch that the builder sealed by itself | could seal its items again | does not start until the file is 130 s old |
| a relay's recent notice, or a page of heads | deleted the file | keeps it |
| a final batch or its notice, at any time | deleted the file, though it might be the last copy | sets it aside, counts it as missing, and tries it again with each fetch |

The record of votes, the consensus log, the anchor and the censuses were already safe. `FORMAT` and `SEAT` are still written again after a bad sector, since every record has checks of its own.

**Tests.** `TestAFailedLookForAFileIsNeitherAForkNorAnEmptyDisk`, `TestNoStartLosesAFileThatItCannotRead` (every kind of file of both roles, and then a power cut), `TestAMarkThatCannotBeReadLetsNoKeyResume`,
`TestARemovedNodeDoesNotTakeADiskThatIsAwayForEmpty`, `TestAReadErrorThatPassesLosesNoHead` and `TestAReadErrorThatPassesDoesNotCostABatchsOnlyCopy` failed without the fix. `TestAShelfPassesOverAnUnreadableBatchOnlyOnceItsItemsHaveExpired` has the sealed batch.
On real processes the first case's builder now exits with the error.

**Cost.** A node exits in more cases while its disk is away, and needs whatever supervises it to start it again.
