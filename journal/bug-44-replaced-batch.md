# Bug 44: a builder called a replaced batch final, kept it, or went on indexing it

Two of the three are fixed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After it had found a fork, a builder's stream called its own batch final. | The rival's successors were witnessed, and the curtain went by height. | Pledges name hashes, and nothing is counted after a fork. Batches that wait when the heights jump get a `gap`. | `TestPledgesForARivalWitnessNothing`, `TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce` |
| The index missed the items of a batch that had taken another's place. | Tables went by height alone. | A search compares the table's time with the batch's. That opens one more file for each batch searched. | `TestABatchThatTakesAnothersPlaceIsIndexed` |
| **Open.** A builder that was long away keeps a replaced batch, and serves it. | No builder has the next notice, so nothing shows which batch the chain has. | | `TestABuilderDropsAReplacedBatchThoughTheNextNoticeIsGone`, expected to fail |

To withhold all that no hash links to the tip would withhold every batch below a lost one, against [bug 47](bug-47-below-a-hole.md). The builder would have to keep on its disk how far its own were
witnessed, and withhold only the rest. That was not tried.

**Attacked** only by reading, by someone who did not write it, which found nothing more.
