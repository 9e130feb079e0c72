# Bug 26: a final batch was gone for good if a quorum's disks were lost (open in part)

**Found by** the review at 2efa78f.

**How it showed.** Every builder that had a batch lost its disk. Stories still said `included`, and finally, but every builder answered 404 for the batch, and for its items.

**Cause.** Only builders stored batches. Relays drop a segment when its notice comes, and kept only [its items' tags](bug-18-a-lost-batch-bars-other-items.md).

**Fix.** Relay r is in the group of builder r mod the number of builders, and where that would leave a group under 16, in those of up to seven after it. Each builder deals each finalized batch, with its whole notice, among its group, in Reed-Solomon pieces of which any half rebuild it.
It seals each piece with a secret from its key, so with an empty disk it can still tell true pieces from false, and no head had to change. Relays keep the newest 64 MB on their disks, and none in memory.
When a quorum lack a batch or a notice, each builder withdraws it from its own group, checks it against the head, and serves it to the rest. That may hold up the chain for 10 s. What is left then comes by the backfill.

| other ideas | why not |
| --- | --- |
| each origin keeps its own settled segments | The batch needs every segment, so one dead or hostile origin spoils it. |
| every relay keeps its shard's settled segments | 780 MB a relay in one mesh. It lacks the proof, the order, and what a hostile origin gave only to builders. |
| one code over all relays, under a root in the head | A twentieth of the bytes. But every batch then needs the pieces of many builders' relays, and every verifier a new head. |

**Tests.** `TestAFinalBatchOutlivesTheBuildersDisksWithinTheHorizon`, in `node`, was an expected failure. It now also restarts one relay and wipes the other. Package `deposit` has those of hostile relays and dealers.

On real processes, `conformance/run all-builders-wiped` broke no promise, where it broke 28 and 35. Nor did `all-builders-rolled-back` or `builders-old-and-empty`, and `builders-forget-a-decision` and `stale-relay-first` broke only what other bugs do: one run each, on busy cores. Conformance's `builders-rebuilt` plays this, and `builders-disks` destroys the pieces too, so that it still sees a loss.

**Cost.** By arithmetic, at the rating a relay takes 130 KB/s more, and syncs one more file a block. That is over the bound in one mesh, which the tags had passed already, and about 1.76 of 1.9 MB/s in shards.
A builder sends 13 MB/s more on 100 more connections, and takes 0.25 s of a core and 130 MB to cut a block (`BenchmarkCutARatedBatch`). None of this was run at full size. The simulator counts the pieces' bytes, though not their time; its published figures are from before that. See [bug 110](bug-110-tags-and-pieces-cost-bytes.md).

**Attacked.** Someone who did not write it broke it in five ways. Each is mended, and each test fails without that.

| attack | what came of it | the mend, and its test |
| --- | --- | --- |
| Relays have the pieces of a batch that was replaced, and the next notice is not at the builder. | The backfill rebuilt it, and **served it as final.** With the next notice, the builder reported damage to a sound disk. | Only what the notice above names is taken, and the backfill gets the notices in between from relays. `TestThePiecesOfAReplacedBatchAreNotTakenForTheChains` |
| A builder stops after it has stored a batch, and before it has dealt it. | No later life dealt it. | A start deals any of the last four that the group lacks. `TestABuilderDealsWhatItStoppedTooSoonToDeal` |
| Under half of a group are away for a few blocks. | They never got those pieces, so one more lost disk could be too many. | After each block, one batch that a relay has missed is dealt again. `TestABuilderDealsAgainWhatARelayMissedAtOneBatchABlock` |
| A hostile builder deals 64 MB at heights far ahead, and is replaced. | Its relays said that they kept each of its successor's pieces, and deleted it at once, for good. | They drop first what came first. `TestWhatAFormerDealerLeftCannotCrowdOutNewPieces` |
| Hostile relays answer each deal with 8 MB. | The builder read it all into memory, at each block. Honest relays too sent a piece when asked only for a height. | A request says whether a piece is wanted. `TestARelayCanSendABuilderAPieceOnlyWhenItIsAskedFor` |

Dealing again at most doubles the pieces' bytes and the cutting, and only after a relay has been away. What a relay missed was forgotten if its builder restarted, or once it was 130 s old: see [bug 133](bug-133-pieces-never-dealt-again.md).
The first mend has a price: true pieces below a notice that is gone everywhere came back before, on a guess, and now do not.
With the mends, `all-builders-wiped`, `all-builders-rolled-back` and `builders-old-and-empty` broke no promise, in one run each.

## What clients are told

| how it showed | the fix | its test, which fails without it |
| --- | --- | --- |
| A batch was final, and on no relay's disk. | A builder's count of witnesses goes no higher than it has dealt, in order. One that can't deal goes by over a third of the others, of whom an honest one has. | `TestABatchIsNotFinalUntilRelaysCanRebuildIt`, `TestABatchIsWitnessedOnlyOnceAnHonestBuilderHasDealtIt` |
| Builders said 404 of a batch that was gone, and of its items. | While it lacks a batch that it is set to keep, a builder says 503 of that and of any item that it can't find, and calls an account's list `incomplete`. | `TestWithEveryBuildersDiskLostARestartedRelayStillWitnessesTheChain` |
| An item that no batch had stayed `undecided`, since no census can speak for a lost batch. | Builders fetch the lost batches' notices, and look for its tag. On the word of over a third of them it has `expired`. | `TestAfterALossAnItemThatNoBatchHadEndsAsExpired` |
| So did one that expired after all that was included, if the batch with its census was lost. No head names that loss. | The same search, once a census is 20 ticks overdue. | `TestAStoryEndsThoughTheBatchWithItsCensusIsGone` |
| So did an item of a lost batch, if its relay lacked that notice. | Builders name the height of the tag, and over a third of them end the story. | `TestAnItemOfALostBatchEndsAsIncludedThoughItsRelayNeverHadTheNotice` |

`builders-disks` had left a story open in one run of three. That run's record was not kept, and three more runs did not show it. But its item was `undecided` with an expiry after the loss's, which is just what the fourth row leaves.
With no excuse left in conformance for an open story, another run showed the last row: a relay had taken a second copy of an item, and restarted before its story was final.
With these, every story ended in one run of each scenario.

**Cost.** `final` waits for a deal, which runs beside the pledges. It stops while no more than a third of the builders reach half of their groups. With up to 16 seats for relays and 8 for builders, the jury stops it first. Elsewhere a third of the relays can't do that alone unless seats are vacant, but can with a dead builder, if they are picked by their groups. So can relays that take no calls, since the builder dials.
It falls behind, by up to 130 s, if a group's lines can't take the pieces (2 MB/s a relay), or a round trip to them is longer than a block. A start deals all that is not witnessed again.
After a loss a builder can't say 404 of an item until the lost batches are older than it keeps. A denial has four more fields.

**Attacked.** Someone who did not write these broke them in two ways. Each is mended, and each test fails without that.

| attack | what came of it | the mend, and its test |
| --- | --- | --- |
| One builder of four is dead, and one relay of three. | Groups had one relay each, so one builder could deal, and **nothing became final** while they were away. | Groups overlap where relays are few. `TestBatchesBecomeFinalInASmallNetworkWithABuilderAndAThirdOfTheRelaysDead` |
| An item is included while the clocks are minutes ahead. They are set back, and later another batch is lost. | A search stopped at the date that fell back, and the builder denied the item for good, which a relay takes as **`expired`.** | Before such a denial it searches as far down as the heads say. `TestASearchAfterALossFindsAnItemFromBeforeTheDatesFellBack` |

The second came from random chains with leaps and losses, at the 256th; after the mend, 10,000 showed no false denial and no false height. Hostile builders' denials and the full size were only read for.
With overlapping groups, `builders-rebuilt`, `all-builders-wiped`, `power` and `damage` broke no promise, in one run each. A relay then syncs up to eight files a block, and a builder has more connections. The bytes are about the same, but up to eight times as many with fewer relays than builders, and the 64 MB then hold that much less.
If over half of a small network's relays lose their disks with the builders, no group is spared by luck, as one could be before. [Bug 120](bug-120-stories-stay-unanswered.md) makes up for some of that.

| not done | why |
| --- | --- |
| A builder whose group is down deals to another's. | Every relay would need disk and memory for every builder, and a withdrawal would have to ask them all. |
| A relay pledges only for what it has a piece of. | A dead builder would take its whole group out of the jury. |

## Three more ways to lose one

| how it showed | the fix | its test, which fails without it |
| --- | --- | --- |
| A batch whose pieces would be over 8 MB, as a rated one's are with under 16 relays in a group, **counted as dealt.** | Such a piece goes in parts. A relay's room and rate for those follow from the chain's limits and the size of the group, and at full size the room is nothing. | `TestABatchThatIsTooLargeForItsGroupIsNotFinalUndealt` |
| Where few builders had a seated relay, `final` went by so few that all might be hostile. | A builder with none is a guest of up to 16 others. So all can deal, and it always takes over a third. | `TestNoLiarMakesABatchFinalThoughFewBuildersHaveRelays`, `TestABuilderWithNoRelayOfItsOwnDealsAsAGuest` |
| Pieces below a notice that was gone everywhere could not be told from those of a replaced batch. | A builder seals the hash of each batch that is witnessed, and leaves that mark with its group. One relay's copy is enough to place the batch, and those below it. | `TestBatchesComeBackFromBelowSomeThatWereNeverDealt` |

On real processes, two relays each took a batch of 11 MB in three parts, and `builders-rebuilt`, `all-builders-wiped` and `roster` broke no promise, in one run each.
With two of 32 seats taken, the builder that had no relay dealt every batch to both. Only tests have got a batch back from parts, from hosts, or by a mark.

**Cost.** A frame has one more field. A relay syncs one more small file a block for each of its dealers.
`final` now waits for large pieces too, so it falls behind where a few relays' lines can't take them. Each dealer's parts may take twice the largest piece on a relay's disk, beside the 64 MB: at the default rating about 220 MB with four relays, once batches are that large.
Guests may take 64 MB more between them, or one piece each if that is more. A guest that gets a relay of its own deals to that one alone, and its older pieces are out of reach until it has dealt them again, which it begins at once.

## Final before its mark

A mark followed `final` by up to half a second, or by 10 s while deals waited. If the relays left just then, the next batch was never dealt. With that one's notice gone too, nothing told the pieces of a final batch from those of a replaced one.

**Fix.** A builder marks a batch as soon as it has dealt it and counted its pledges, and takes it as witnessed only once half of its group have synced that mark. One that can't goes by over a third of the others, as for the deal.

**Tests.** `TestABatchIsNotFinalUntilRelaysHaveItsMark`, on real nodes, fails without it. `TestABatchComesBackThoughItsRelaysLeftJustAsItBecameFinal` was the expected failure, and now ends the builder's life at the instant at which the batch would be final.

**Cost.** A builder serves a batch later by a round trip, a sync and up to a quarter of a tick. Relays and other builders hear of it in its next Beat, so as a rule a tick later.
While deals wait, marks have a sixteenth of the time, and `final` then moves in steps of up to 10 s. The simulator has no marks, so its figures leave this out.
On real processes, with four builders, the median from `decided` to final went from 1.2 s to 1.6 s, and stayed at 1.3 s with one builder paused. No list was refused. That is one run of each build, on busy cores.

## What is left

A final batch is gone if **every builder that has it loses its disk, and** one of these holds:

- no honest builder that dealt it has both its key and the disks of half of its group that took their pieces, not counting hostile relays;
- it is older than the 64 MB, which at the rating is eight minutes, or than the room for parts, which is at least two batches; or it was over 130 s old before relays could be reached;
- the next batch was never dealt, that one's notice is gone, and no builder can read a mark for it: as a new key [can't always](bug-134-a-new-key-voids-the-pieces.md), or when 256 later ones have pushed it out.

| who asks, of a batch that is gone | what it is told |
| --- | --- |
| a relay that kept its disk, about an item in it | `included`, finally, with the height. It stays `undecided` if it was not final yet, and its tag is gone too. |
| the same, about an item that no batch had | `expired`. It stays `undecided` if the tags of a batch that could have had it are gone too, and [nothing can then tell](bug-18-a-lost-batch-bars-other-items.md#what-is-left-and-why-it-cant-be-mended). |
| a builder, for the batch or an item in it | 503, with the reason. |
| a relay that lost its disk, about an item in it | `included`, by its tag, with no expiry. If the tags are gone too, 503 (`TestAWipedRelaySaysNothingIfTheTagsAreGoneToo`), which a relay that has restarted then says of any item that it doesn't know, for up to 12 minutes. |

The first two cases are every copy gone, which no design survives.

**`final` can stall,** too. It takes over a third of the builders, each with half of its group. With one builder of four down, 18 relays of 64 are enough to leave one: `TestBatchesBecomeFinalThoughABuilderAndHalfOfTwoGroupsAreDown` is expected to fail. Nothing is lost, and it ends when a few return.
Fewer builders won't do, since those may all be hostile and have dealt nothing. Nor will another share of each group: with `f` builders down, to spoil `f + 1` groups takes under a third of the relays, unless a deal is content with next to none.

One fix was tried, and not kept. A deal that under half took was cut again for those that did, if they were a quarter. With four of seven relays silent it succeeded, and the batch came back. But:

- each deal first waited 5 s for the silent ones, which is longer than a small block;
- a builder with an empty disk no longer found the batch, since it goes by half of its group to tell which heights there are. To go by an eighth would let the hostile tenth invent them;
- the next deal of that height, as after a restart, overwrote the larger pieces with ones that were too few. For those 5 s **a final batch could not be rebuilt,** which is worse than a stall.

**Attacked** by a tester who did not write it. On real processes, with every builder's disk wiped, batches of 10 to 20 MB came back from parts, a guest's came back from its hosts, and those below two holes came back by marks, where eight were gone with the marks deleted. Two minutes of random kills, pauses and wipes lost nothing. But marks took the deals' turns, so `final` fell ever further behind with a round trip of 700 ms and blocks of 1 s, where it had kept up before.

**Left to try.** For the stall, that again, with a relay that keeps both pieces and says how many each needs.

**Attacked** by a tester who did not write it. On real processes, with `final` waiting for the mark, three minutes of changes to the roster with kills lost nothing, and `final` stayed within three blocks with a builder and a relay dead and 300 ms more on every message. But `latest` was then 503 in 20 and 18 of 40 answers (two runs), where it was in none just before this change (one run). Disks were not lost at the very moment that a batch became final.

**The wait for the mark has one more cost,** which a tester found. With a builder and a relay dead, and 300 ms more on every message, `latest` was 503 in 20 and 18 of 40 answers, and in none before it. With 150 ms more it was 1 of 24.

A later tester, who did not write it, read the wait for the mark as an attacker, and found nothing by reading.

## No batch is passed over

A batch that was 130 s old before relays were in reach, or that a restart had left below the horizon, was never dealt, and became final with the next one that was.
A builder now counts a batch as dealt only when every earlier one is dealt or witnessed. It gives the old ones newest first, and stops when relays have no room, since more would only push out later ones.
`TestNoBatchThatAwaitsItsWitnessesIsPassedOverForItsAge` fails without that.

Dealing again what a relay had missed put an old batch last in the relay's order, where it could push out a newer one. That path is deleted: mending gives the same pieces in their turn. `TestRestoringAnOldBatchPushesOutNoLaterOne` shows the order.
Marks are gone too: see [heads.md](../heads.md).

## Fewer pieces

[Dealing in turns](../pieces-in-turns.md) was tried later, and withdrawn.

Every builder deals every batch at twice its size, so with 40 builders a batch goes out 80 times over. If only `f + 1` dealt it, in rotation, that would be 28.
But one honest group might then be all that has it, and a hostile tenth of the relays can be a whole group. Builders would also have to pool their pieces before giving a batch up. To pace the pieces instead delays `final` by as long.
On real machines at a quarter of the target, cutting and dealing took 0.6% of a builder's CPU (two builders' profiles, one run). What the burst costs their lines was not measured.

## Covers

For a while, if a quarter of a group synced their pieces, each was also given the piece of one that was away. With one builder of four down, a stall then took 26 relays of 64, where 18 do.
That halved the disks on which a final batch rests, which is [bug 920](bug-920-a-quarter-of-a-group-made-a-deal.md), and was withdrawn.
`TestABatchThatWaitedForRelaysComesBackFromGroupsThatEachLackOne` shows the stall on whole nodes, and is expected to fail. It demands that the stall ends when half of each group is back.
