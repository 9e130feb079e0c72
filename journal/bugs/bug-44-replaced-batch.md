# Bug 44: a builder called a replaced batch final, kept it, or went on indexing it

**Found by** the review at 2efa78f.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After it had found a fork, a builder's stream called its own batch final. | The rival's successors were witnessed, and the curtain went by height. | Pledges name hashes, and nothing is counted after a fork. Batches that wait when the heights jump get a `gap`. | `TestPledgesForARivalWitnessNothing`, `TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce` |
| The index missed the items of a batch that had taken another's place. | Tables went by height alone. | A search compares the table's time with the batch's. That opens one more file for each batch searched. | `TestABatchThatTakesAnothersPlaceIsIndexed` |
| A builder that was long away kept a replaced batch, and served it. | No builder had the next notice, so nothing showed which batch the chain has. | A builder keeps on its disk how far its batches are witnessed. Above that it keeps one only if the next notice names it, or a quorum have the same. Otherwise it sets it aside. | `TestABuilderDropsAReplacedBatchThoughTheNextNoticeIsGone` |
| A hostile builder filled a hole with a replaced batch, and the others served it. | A commit was enough below a hole. And elsewhere a notice and its batch were on the disk, and so served, before the next notice was compared. | Nothing of another's is stored until the next notice names it. If that is gone, so many builders that one is honest must have it as witnessed. | `TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch` |

To withhold all that no hash links to the tip would withhold every batch below a lost one, against [bug 47](bug-47-below-a-hole.md). The cost is that a true batch which this builder never saw witnessed, whose next notice is gone, and which no other builder has, is not served.

The first two were **attacked** only by reading, by someone who did not write it, which found nothing more.

The third was attacked by another. `--checkpoint` was saved as the height up to which the builder's own batches are witnessed, so by reading a builder that was long away, and needed one, kept a replaced batch below it unchecked.
Only what the node has counted is saved now. `TestAnOperatorsCheckpointVouchesForNoBatchOnTheDisk` fails without that.

The last fix showed that builders which started a moment apart could each set a true batch aside, for want of the others' answers, and it kept them from copying that back. They now ask again for 3 s.
Before that, `TestABuilderDropsAReplacedBatchThoughTheNextNoticeIsGone` failed in 2 runs of 8.

**Attacked** again, by someone who did not write the last fix. Reading found no way to have a replaced notice placed. Tests broke the setting aside in three ways, and each fails without its mend.

| how it showed | the mend | test |
| --- | --- | --- |
| With the others silent for 3 s, a builder set a true batch aside and deleted its notice. | It tries again until a quorum say that they lack the next notice. It does not catch up meanwhile. | `TestABuilderSetsNothingAsideWhileTheOthersAreSilent` |
| When the next notice came after all, the only copy of the batch stayed aside, since its own notice was gone. | The notice is set aside too, and comes back when the next names it. | `TestABatchThatWasSetAsideComesBackOnceTheNextNoticeNamesIt` |
| A replaced batch whose notice was damaged or gone was never checked. The chain's notice was stored beside it, and the backfill passed it by. | The builder asks for the chain's notice, and checks the batch before it stores any that it has fetched. | `TestABuilderDropsAReplacedBatchWhoseNoticeItHasLost` |

If nobody supplied a notice of that height either, the replaced file stayed, and was served with no certificate. A batch was set aside under its head's hash, which is gone there.
It is now set aside under a tag of zeros, and opened against the chain's head if that ever comes. `TestABuilderDropsAReplacedBatchThoughNobodyHasANoticeOfItsHeight` was an expected failure, and `TestABatchWithNoNoticeIsSetAsideUntilTheChainsComes` fails without that too.
Later votes also pushed out all but about 15 of the batches that were aside, though one might be the only copy. The bound on staged files is now for each height: `TestNoVotePushesOutABatchThatWasSetAside`.
So a true batch whose notice is gone everywhere, and which this builder never saw witnessed, is no longer served; and it stays on the disk until its height is pruned.

**Attacked** by a tester who did not write it (the setting aside of a batch with no notice), only by reading and by running its tests. That found nothing. It has no case on real processes.

**What is left** is the cost of the first table's last fix. Below a notice of which every copy is gone, a batch that only `f` builders have stays with them, as does all below it. The others answer 503, and no longer copy it.
`TestBelowALostNoticeABuilderFetchesWhatAnHonestOneHasAsWitnessed` is expected to fail for that.

No check can do better there. Take two histories in which builders forgot batch B and made B' at its height, and in which one was witnessed: B in the first, B' in the second. Then every disk loses that height and the next, but one builder's, which offers B.
It is honest in the first, and hostile in the second. What the others hold differs only in a hash of the next head, which is gone, and can't be opened. A head that commits to all before it doesn't help: to compute that from B takes the heads after B.
Only more copies of those heads would, and the case is that every copy is lost.

**Tried, and not kept.** We let one builder's word place such a batch. The others then fetched it, but `TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch` failed: they took a replaced batch for final. That is a wrong answer in place of a 503.

**Attacked** by a tester who did not write it. On real processes a builder came back after 165 s with two replaced batches, having lost one or both of their notices, which no other node had either: it set both aside and never served them, after another restart too (two runs). But at a start a builder deletes its own witnessed batches if it has stored an unwitnessed rival above them (bug 170, three runs of three).

**Left to try.** Relays could keep old heads, or each head name several ancestors, so that more must be lost before this happens. Neither would end it, and neither was built.

**Attacked** by a tester who did not write it. Not attacked, beyond what is said of bug 203.

## Closed: builders keep every head

A lost notice no longer breaks the chain of hashes, since its head is kept apart by every builder and relay: see [heads.md](../heads.md). `TestBelowALostNoticeABuilderFetchesWhatOneHonestBuilderHas` was the expected failure.
What is left needs every copy of a head to be gone, which is beyond the fault model. Builders then answer 503 below it.
