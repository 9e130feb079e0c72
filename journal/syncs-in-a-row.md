# Fewer syncs in a row for a block

## The problem

With one of four builders dead, the chain needs all of the other three. With 500 ms added to each sync at one of them, final batches came up to 18 s apart, where 14 are promised, and items expired.
A voter waited for about a dozen syncs, one after another. A proposer sent its block only after it had been through half of its own.

| step | before | now | how |
| --- | --- | --- | --- |
| stage the batch | 2 | 1 | The file and its name are synced at once. |
| the log, before the prevote | 1 or 2 | 0 | It is synced while the batch is staged, and again beside the record. |
| record the prevote | 2 | 1 | As for the batch. |
| the log, before the precommit | 1 | 1 | |
| record the precommit | 2 | 1 | As for the batch. |
| the notice | 2 | 1 | Likewise. |
| the log, as the height ends | 1 | 0 | Beside the notice. |
| **a voter** | **11 or 12** | **5** | |
| a proposer, before its block leaves | 8 or 9 | 1 or 2 | The block no longer waits for its proposer's own vote. |

Consensus also stood still during each of the log's background syncs, which held the lock on its entries. They have a lock of their own now.

## A file and its name at once

The usual way is to sync a temporary file, rename it, and sync the folder. Now the temporary name is unique and says what the file is to be, so both syncs can run together, and the rename needs none. Opening the folder renames a whole file that a crash has left, and deletes a torn one.
On a journalling file system the two syncs can share a commit. A disk that is short of operations, and not slow to answer, gains nothing.

This leaves one narrow case. If the power fails before the file system has committed the rename, *and* that very file is then damaged, it looks torn. The disk is then one write old and doesn't show it, which we first counted among old disks.

**That was wrong, and a record now takes its second sync again.** The fault model allows any number of power cuts and of damaged disks, and a reviewer traced a forgotten vote and a forgotten pledge to two final batches.
`TestDamageAfterAPowerCutNeverBringsBackACellsOlderValue` loaded the older vote. So a voter waits for 7 syncs, and a lone builder's block for 9. The tables on this page have 5, and so has the measurement.
A batch or a notice still takes one, since it comes back from other nodes.

| not chosen | why |
| --- | --- |
| Two slots in one file, or a log of records. | One sync too, but a damaged last record would always look like a torn one, not only after a power cut. It is also a new format. |
| Put the signer's record in the consensus log. | The log may be lost without harm today, and the record may not. |
| Record the prevote while the batch is staged. | After a crash the builder would repeat a vote for a batch that it lacks. |
| Sync the log beside the precommit's record too. | Tried, for 4 syncs and a gap of 10.0 s. I took the block in the record to be enough. `TestNoPowerLossLeavesALockWithoutItsBlock` showed that only the log gives CometBFT its lock again. |

## Measured

Real processes: four builders, one dead, one with 500 ms more on each sync, and 100 items/s for 80 s. One run of each.

| | longest gap | items that expired |
| --- | --- | --- |
| before | 17.8 s | 90 |
| 5 syncs in a row | 10.9 s | 0 |
| and the block leaves early | 11.0 s | 0 |

The last change does nothing for the longest gap, which is a dead proposer's turn and then a slow voter. The last two runs had busy cores.

A lone builder's block took as long as 13 syncs, and took 7 or fewer, and now 9: `TestABlockWaitsForFewSyncsInARow`.
Lookups at such a builder still wait for its index's sync, up to 2.7 s here.
