# Bug 38: a relay that was removed while cut off (fixed)

**Found by** the review at 2efa78f.

**How it showed.** It went on accepting, and said `covered` of items in segments that nobody would take, also after it had heard, and after a restart. Often it never heard:
as the cut healed, every node refused its key. Its clients then waited until their items had expired.

**Cause.** Void segments were dropped with their stories left alone, and a checkpoint was adopted without asking the roster. Amendments came only over links.

**Fix.**

- [Receipts](bug-25-one-disk.md) narrow it. A peer that has heard gives none for a void segment. So a relay that is cut off alone, or with one peer, says `unconfirmed`.
- A relay that a peer refuses asks that peer for the amendments that it lacks, by the one service that a former key is offered. It checks them as it would on a link, and believes them only if they end its own term.
  `TestARelayThatWasRemovedWhileAwayIsToldSo` failed before.
- Once it knows, it says `lost` of each item from beyond its term, and refuses a resend, so a wallet goes to another relay. Test: `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`.

**Cost.** A former key can have a node sign a hello and send a certificate, 90 KB with 40 builders, in each of the 8 turns a second that strangers share.

**With two peers that have not heard either,** it acknowledges until it hears. So a receipt now binds its giver to more: a keeper whose copy turns out void [salvages](../../docs/protocol/mempool.md#salvage) the items, in a segment of its own.
The void segment is still in no batch. Its items were proven to get into it, so the aggregate that the keeper has synced stands for their proofs. That is a new kind of part in the relation.
`TestTheKeepersCarryWhatARelayAcknowledgedAfterItsRemoval` failed before, and `conformance/run removed-with-two-peers` no longer breaks a promise.
A relay also forgets the receipts of keys that have lost their seats, and asks others. Once its own term is over it says `lost` of what no member keeps: `TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarriedOrCalledLost` failed before.

**Cost of that.** Every prover must implement sources. Each of about four keepers carries each item, on its own credit. A removed relay said `lost` of items that its keepers had had included, which was [bug 154](bug-154-a-removed-relay-says-lost.md). It now answers `removed` wherever this file has `lost`.

**With keepers that are removed too, or are builders,** nobody salvaged. So a relay whose term is over now [bequeaths](../../docs/protocol/mempool.md#bequests) to two members what no member is known to keep, under its checkpoint's proof. They salvage the items.
A former key gains no more by that than a stranger has: the heir's application is asked, and the items take only spare room.
`TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarried` was the expected failure, and `TestARemovedRelayHandsItsItemsToAMember` has whole nodes. `TestAFormerKeyGetsNothingCarriedThatIsUnprovenOrDeclined` is for thieves.
On real processes, builders were killed for 20 s as they voted to remove 8 relays of 10. Before, 21 and 30 acknowledged items were in no batch, in two runs. Now none was missing, in one.

**Cost of that.** A former key can have a relay read about 2 MB and verify a proof, in each of the turns that strangers share. Up to two more relays carry each item, which adds to [bug 167](bug-167-a-salvage-looks-like-an-overload.md).

**With its relay stopped too,** nobody handed on. Now every holder that can't put an item in a segment bequeaths it: a removed keeper its copies of former keys' segments, and a builder its void ones. Any one of them is enough.
A relay that knows its removal to be witnessed starts all the same if its disk has such items, unexpired. An heir takes no segment of another seat's present key, and salvages each item once, however many offer it.
`TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayHasStopped` was the expected failure. `TestARelayThatKnowsItsRemovalToBeWitnessedStartsToHandOn` fails without the start, and `TestABuilderHandsOnAVoidSegmentThatOnlyItKeeps` is for builders.
On real processes, `conformance/run removed-with-its-keepers removed-beside-two-builders` lost 8 of 8 and 5 of 8 acknowledged items before, and none now, in one run each. They have one mesh; bequests of builders have not been run with shards.

**Cost of that.** Each giver finds its own two heirs, so where neighbours are removed together about ten relays may carry an item, and not two. A builder can have a relay read a bequest and verify its proof, as a former key can, in four places apart from theirs.
A removed relay that is restarted within two minutes may stay up, not ready, where it exited.

**Still open.** One holder must run for some seconds after it has heard, before the item expires. Nobody salvages while an overload lasts.
An heir has a bequest only in memory until its next checkpoint after the salvage, so it may need [a reminder](#reminders-and-the-items-of-a-relay-that-has-its-seat). An item is otherwise gone unless its client sends it again in time.

**Why those items can't be both acknowledged and promised.** Take a cut with no quorum of builders on the relay's side, and three runs.

1. Nobody is removed. The side acknowledges items, and its items must be included once the cut heals.
2. The builders remove every relay of the side. The side sees just what it saw in the first run, so it acknowledges the same items.
3. There is no cut. Thieves have those keys, and the builders remove them. The thieves stay silent for as long, and then send just what the side sends in the second run.

The rest of the network can't tell the third run from the second. In the third, removed keys must have no more right to be carried than strangers, whom an overload refuses. So they have none in the second, where the items were acknowledged.
What remains is to offer them as a stranger does, which the wallet and a bequest do, or not to acknowledge them in the first run.

**Attacked** by someone who did not write it.

| how it showed | the mend | test, which fails without it |
| --- | --- | --- |
| A relay asked four peers at a time. A question lasts 8 s for each amendment that it lacks, if the peer likes, so hostile ones could keep all four places. | No peer's question waits for another's. | `TestPeersThatDrawOutAFarewellKeepNoOtherFromBeingAsked` |
| A relay that has just left a replaced branch takes no amendment on its commit alone ([bug 94](bug-94-unwitnessed-branch.md)), but did by this service. One peer could have it believe in a removal on that branch. | It asks nobody for those 130 s. | `TestARelayThatWasRemovedWhileAwayIsToldSo` |

By reading only: former builders can do no more by this service than on a link ([bug 53](bug-53-former-builders.md)), and a relay that has a block of the chain's branch takes no amendment of the other.
That reader also **refuted the argument that no fix is possible,** which took it that a cut-off side must answer success. [The requirements don't ask that](bug-25-one-disk.md).

**A lease was tried,** in the simulator: success only for a segment within some ticks of the date of the relay's last batch.

| valid items refused, nearly all as `unconfirmed` | `inclusion` | `a-long-cut-looks-like-a-flood` |
| --- | --- | --- |
| no lease | none | none |
| 12 ticks, which is a removal's lead | 6.9% | 94.6% |
| 60 ticks, for which every removal would wait 30 s | none | 73.6% |

That is the price in every long cut or halt, with nobody removed. And it does nothing for the items from before a removal, which is all that the open test needs. It was not kept.

**Attacked** by a tester who did not write it: the salvage, on real processes, as [bug 126](bug-126-a-removal-dated-in-the-past.md) tells. No acknowledged item was lost. The removed relay said `lost` and `covered` of final items, as the README has it. No cut was played.

**Attacked** by a tester who did not write it. On real processes 8 relays of 10 were removed in a halt, in one mesh and in two shards, and 4 of 6 were replaced. Every acknowledged item was included, and none twice. What a thief can do by a bequest was only read for, and nothing was found.

**A tester of that fix found one more case,** on real processes. A relay and both of its keepers are cut off, it dies for good, and only they are removed, or it only after they have heard. All five of its acknowledged items were lost.
Keepers then handed on only what a former key had made.

**Attacked** by a tester who did not write it. On real processes every acknowledged item was included in four runs: with the removals in reverse order, with the keepers restarted, with only one keeper coming back, and with builders as keepers in two shards. Fifteen ordinary changes of the roster under load lost none of 819 items. But where both keepers were removed and heard of it while their dead relay still had its seat, none of 22 items was included, in four runs of four; with the keepers left seated all were.

## Reminders, and the items of a relay that has its seat

**Fix, for heirs that restart.** A giver can't see what comes of a bequest, so until the items expire it offers them again, to the same two heirs. One that has not forgotten carries nothing twice, and no third is asked.
That needs no new message. To answer only once the items are on the disk would have left the giver unable to tell a slow heir from a refusal, so it would have gone on to ever more.

**Fix, for a relay that is down and has its seat.** A removed relay hands on all the copies that may still be needed. An heir refuses a seated key's segment while it is live there, is fresh, or awaits its witnesses, and passes over one that is witnessed.
So it carries only what the mesh has not brought it, and only in spare room, which a stranger can fill as well. Builders may hand on no such segment.

**Tests.** `TestAnItemIsCarriedThoughItsHeirsRestartAsTheyTakeIt` and `TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayIsDownAndHasItsSeat` were the expected failures. `TestRemindersHaveNothingCarriedAgainAndEndWithTheItem` bounds the first fix.
They play the node's part themselves, so its timing of reminders was checked on real processes only. There, with 12 relays and in one run each, these many acknowledged items were in no batch:

| | before | now |
| --- | --- | --- |
| both keepers are removed, and their relay is dead and has its seat | 5 of 5 | none |
| both heirs of the only giver are killed as the second takes the items, and started again | 8 of 8 | none |

**Cost.** For up to two minutes a giver makes up to one more call a second, for which the heir verifies a proof and asks its application again. An heir that restarts may carry an item a second time.
Any removed relay now offers its last copies until they are witnessed. If their relay returns from a cut just then, or an heir lacks the notice, the items are carried twice. The ledger includes them once.

**Still open.** If every giver stops and both heirs restart within seconds, the items are gone: `TestAnItemIsCarriedThoughItsGiverStopsAndItsHeirsRestartAsTheyTakeIt` is expected to fail. By reading, they are also gone if both heirs die within seconds and stay down.
And a seated relay's are, if its removed keepers are builders, or have exited: a relay that knows its removal to be witnessed starts only for a former key's segments.

**Left to try.** An heir could write a bequest to its disk before it answers. It can't be an ordinary copy, which would become live. That is not built.

**Attacked** by a tester who did not write it. On real processes a relay died with its seat and both its keepers were removed, in nine runs: with the keepers restarted, the relay back at once, later or after the items' expiry, or the heirs killed and restarted twice; every acknowledged item was included, and the returned relay told the right heights in the two runs that asked it. In only one of the four runs with killed heirs had they not yet carried the items, so only that one needed the reminders. Six ordinary removals with members restarted or wiped, in one mesh and in two shards, lost none of 1,143 items, and removing 4 relays of 12 at 85% of the rating had none of 2,550 refused or lost; what a thief can do was only read for.

## Since the builders hold the replicas

A relay that is cut off from the builders no longer says `replicated`. Where builders vouched for a segment that turns out void, they keep it on their disks, and offer it to one heir after another until they see its items again: [heirs.md](../heirs.md).
So no heir's failure loses an item, and nor does an overload: `TestWhatABuilderVouchedForIsCarriedOnceThoughItsRelayHadBeenRemoved`, `TestASalvageGoesOnInAnOverload`. `TestABuilderThatLeavesHandsOnWhatItVouchedFor` is for a builder's removal.
A `logged` item is handed on by its own relay, whenever that runs. The keepers' tests that are named above went with the keepers.

**Still open.** A salvage takes time, and an item that expires meanwhile is in no batch. `TestASalvageIsDoneBeforeItsItemsExpire` is expected to fail.

## How it was fixed

A batch may now take a void segment, so builders propose what they vouched for, and a removed relay hands its `logged` items to the builders: [orphans.md](../orphans.md). Nothing above that is called open still is.
`TestTheNextBlockHasAllThatARemovedRelayAccepted` has the load of the expected failure, and demands more.

A relay that was replaced while it was stopped would not start for items that only its log had, since the log might be the next key's. Either key can hand those on, so it now starts.
`TestARemovedRelayStartsToHandOnWhatOnlyItsLogHas` failed before, in its case of a seat with another key.
