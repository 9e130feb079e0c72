# Bug 18: a lost batch barred up to 130 s of items that were never in it

**Found by** the review at 2efa78f.

**How it showed.** With every builder wiped or rolled back, 124 to 229 acknowledged items expired beside a running chain, and new ones got 422.

**Cause.** Only a batch said which items it included. Without it, the ledger had to rule out all that it could have had.

**Fix.** Each settled row of a notice has an 8-byte tag for every item that it includes. Relays keep a horizon of notices, now on disk too. A builder that skips a batch first gets the notices back,
each shard's part from its own relays or through another builder, and takes an item with such a tag as a repeat. A head has a *bar* beside its loss, which is set only where a part can't be had.
The tags are fetched before the skip, so that as a rule no builder has lacked them, and none would vote for a hostile proposer's bar.

**A bar gives nothing up.** At first it was for good, so relays that were away for 5 s cost items. Now it binds only the block that has it, and builders ask for the tags for as long as they matter.
A segment with a barred item gives the block its other items, and is *deferred*: no node drops it, and it is proposed again when the bar changes. Waiting for the relays instead would halt the chain for up to 130 s
when the tags are really gone. Leaving such segments out of blocks would hold up the other items in them.

**Relays leave no hole.** They pulled the newest notice first, so builders that stopped between two pulls took the one below with them. A relay that is within 16 ticks of a peer now takes them in order.

| option | why not, or why |
| --- | --- |
| a bare prefix of the ID | Anybody can make two items with one prefix in 2^32 tries. After a loss, builders with and without the batch would differ on them. |
| the ledger goes by prefixes always, and needs no batches | The same two items would get a wrong story with no loss at all. |
| relays work the list out from the segments that they held | It costs no bytes, but one segment that a hostile origin kept from its shard spoils it. |
| **a hash of the batch's root and the ID** | A collision takes 2^64 tries over the batch's items, 2^47 at the rating, and costs one item only if that batch is lost. To hit another's item, a proposer must make them in its turn. |

Censuses now list all that was included above the loss. A story that a restart left `included` but not final, in a batch since lost, ends by its tag; a first version of this fix let it become `lost`.
Conformance also showed that a doubt which no census can answer hid those of the next census for good, and that lost batches were announced as `decided` again. Both are mended.

**Tests.** `TestALostBatchCostsNoItemThatWasNotInIt`, in `node`; `TestBuildersPutLostNoticesTogetherFromEachOthersRelays`, in `comet`; `TestTagsStandInForALostBatch`, in `chain`.
For the bar, `TestRelaysThatAreAwayAsTheBuildersReturnCostNoItem`, `TestABarLastsOnlyUntilTheTagsComeAndDropsNoSegment` and `TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp`; for the hole, `TestARelayWhoseBuilderStopsBetweenTwoPullsHasNoHoleBelowItsTip`. The first and the last were expected failures.
Conformance no longer excuses a 422 or an item left out after a loss, and fails on any bar.
In `conformance/run all-builders-wiped all-builders-rolled-back` all 2,626 accepted items were included. In `builders-forget-a-decision` 1 of 1,115 was never included, and the check found no block that owed it. None was included twice.

**Cost.** 8 bytes for each included item, in the block and in one shard's notice, and 16 in each head. `BenchmarkRatedNotice`, with 42,500 items, goes from 373 to 713 KB in one mesh, and from 109 to 131 KB in 16 shards.
The rest is arithmetic, and was not run at full size. At the rating a relay takes 160 KB/s more in one mesh and 10 KB/s in shards, and holds 21 MB or 1.3 MB more. In one mesh, 10 s that have two notices come to the very bound of 8.9 MB/s.
A rated block grows by 1.6 MB, which the builders must gossip. A relay syncs one more file a block. While tags stand in, drafting hashes each item once for each lost batch.

Deferred segments stay in every pool for up to 130 s. A relay that is a few blocks behind takes a round trip for each.

**Attacked.** Someone who did not write it broke it in three ways. Each is mended, and each test fails without that.

| attack | what came of it | the mend, and its test |
| --- | --- | --- |
| A relay, another builder or the builder's own disk has the notice of a batch that was replaced. | It passed for the chain's, by its commit. The builder would have **included an item twice,** and kept the replaced batch to serve. | Each notice is checked by the head above it. `TestAReplacedBatchDoesNotStandInForTheChains` |
| One hostile builder drips its answer to a call for a notice. | It used up the 45 s before any relay was asked, and the builder would have **barred** others' items. | After a new loss relays are asked first, and they have 15 s of their own. `TestABuilderThatDripsNoticesCannotUseUpTheTimeForRelays` |
| Hostile relays with low numbers answer late, with nothing or with a lie. | They were always asked first, one at a time, so no honest one was in time. That too means a bar. | Invited relays go first, in an order that changes, and a late errand asks twice as many each second. `TestRelaysThatStallCannotKeepABuilderFromAnHonestOne` |

Against liars that last is a matter of odds: each that is asked before an honest relay costs up to 2 s of the 60. The mends cost up to 15 s more of a halt, and some parts that come twice.

With the mends, `all-builders-wiped` and `all-builders-rolled-back` included all 2,634 accepted items, and broke only what [bug 26](bug-26-a-final-batch-is-gone.md) does. `conformance/run --only builders-disks` passed its one run.
Before them, `builders-forget-a-decision` never included 4 of 1,139, left 3 included items' stories `undecided`, and announced two batches that were then replaced. Those were not traced.

Deferred segments, bars that change between proposers, and pulls in order came later, and were attacked only by reading. Nothing broke.

With `final` waiting for the pieces, the first reproductions were run again, once each. `all-builders-wiped` and `all-builders-rolled-back` included all 2,607 accepted items, and `builders-forget-a-decision` all of 1,030 but one, which no block owed.
A lone builder, and four, that came back on empty disks included the item that was accepted meanwhile.

The bytes take a relay over a bound, which is [bug 110](bug-110-tags-and-pieces-cost-bytes.md).

## What is left, and why it can't be mended

A batch is lost, and some shard's part of its notice is at no builder, no relay and in no pieces that are in reach, until the items that it bars expire. Relays carry those to the end, and say `undecided`, never `expired`.
`TestAnItemIsIncludedThoughEveryCopyOfABatchAndOfItsTagsIsGone` is expected to fail. A batch is now [witnessed only once it is dealt](bug-26-a-final-batch-is-gone.md), with its whole notice.
So for a final batch this takes every builder's disk, over half of the relays' disks in each group that had the pieces, and the disk of each relay of that shard that had the notice. That is an edge of the fault model.

A batch that was never dealt no longer bars anything by itself, since [no relay is shown its notice](bug-905-final-though-never-dealt.md#the-deal-comes-before-the-notice), and it is replaced (`TestAReplicatedItemOutlivesABatchThatWasNeverDealt`).
What stays open is a lost batch that is not yet final, of which some node shows the head, and none the whole notice. A hostile builder can do that on purpose. Otherwise it takes a builder that kept only the commit, or the loss of a deal's pieces before the notice has reached every shard.


1. Take an item x at a relay that never fails, and two histories. In one, x's sender also gave it to another relay, the lost batch included it, and a client was shown that. In the other the batch has another item in its place.
2. Once every copy is gone, the nodes in reach have the same bytes in both, but for hashes that they can't open. So they do the same in both.
3. If they include x, it is included twice in the first. If they don't, it expires in the second. They can't wait, since its sender has signed its expiry.

More copies change which disks must go, and not that. The other ways out:

| | why not |
| --- | --- |
| A batch bars nothing unless it was witnessed. | The nodes that are left can't tell a batch that was never witnessed from one whose witnesses have lost their disks or are away. In the second case that includes items twice. |
| Whoever has a head has all the tags, so that they go together. | Then the head goes too, and the batch is replaced without anybody's knowing. That is the first history, with x included twice. |
| Builders vote only once relays have the tags. | That takes in the batches that are not yet final, but steps 1 to 3 still hold of those relays' disks. And the chain would stand still whenever `final` now waits, so that items would expire with no disk lost. |

**Attacked.** Someone who did not write that argument tried to refute it, by reading, and could not. A head has the number and the root of what its batch included, so nodes could open that of an empty batch, or of one whose every item they still have.
But the other item of step 1 may be gone with the batch. And to drop the rule against including an item twice, where the first batch is lost, would be the worse bug.

**Left to try.** Nothing that we know of.
