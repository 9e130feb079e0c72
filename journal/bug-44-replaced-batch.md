# Bug 44: a builder called a replaced batch final, kept it, or went on indexing it

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After it had found a fork, a builder's stream called its own batch final. | The rival's successors were witnessed, and the curtain went by height. | Pledges name hashes, and nothing is counted after a fork. Batches that wait when the heights jump get a `gap`. | `TestPledgesForARivalWitnessNothing`, `TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce` |
| The index missed the items of a batch that had taken another's place. | Tables went by height alone. | A search compares the table's time with the batch's. That opens one more file for each batch searched. | `TestABatchThatTakesAnothersPlaceIsIndexed` |
| A builder that was long away kept a replaced batch, and served it. | No builder had the next notice, so nothing showed which batch the chain has. | A builder keeps on its disk how far its batches are witnessed. Above that it keeps one only if the next notice names it, or a quorum have the same. Otherwise it sets it aside. | `TestABuilderDropsAReplacedBatchThoughTheNextNoticeIsGone` |

To withhold all that no hash links to the tip would withhold every batch below a lost one, against [bug 47](bug-47-below-a-hole.md). The cost is that a true batch which this builder never saw witnessed, whose next notice is gone, and which no other builder has, is not served.

**Open.** Below a hole, a builder takes from any other whatever has a valid commit, so a hostile one can give it a replaced batch. `TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch` is expected to fail. To ask for more builders' word would give up a batch that one disk still has. A head that commits to all those before it would tell the two apart.

The first two were **attacked** only by reading, by someone who did not write it, which found nothing more.

The third was attacked by another. `--checkpoint` was saved as the height up to which the builder's own batches are witnessed, so by reading a builder that was long away, and needed one, kept a replaced batch below it unchecked.
Only what the node has counted is saved now. `TestAnOperatorsCheckpointVouchesForNoBatchOnTheDisk` fails without that.
