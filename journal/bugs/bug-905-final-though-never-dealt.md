# Bug 905: a batch that was lost before it was dealt still became final (open in part)

**Found by** the outside check, on real processes, in one run of `fates-in-churn` of four. It printed "batches up to 7 were given up".

**How it shows.** Only batch 7 was lost: builders went on serving 1 to 6. Relays told 48 items as `included` at height 7, finally, and 17 of those had been answered `replicated`. Builders said 503 for the batch.

| time | what the logs show |
| --- | --- |
| 22 s | Builder 2 proposes block 7 while builder 3 is down. The chain then stands, by [bug 55](bug-55-a-builder-in-doubt-waits.md). |
| 25, 28 and 58 s | Builders 2, 0 and 1 come back on empty disks. Each gets the proposal again and refuses it as too old, as builder 3 does. So none stores its batch. |
| 86 s | Builder 3 votes again, and the block is decided at once. The other three are not yet voting, so their votes are from their earlier lives. |
| 88 s | All four go on without the batch. |

No builder's disk had the batch when it was given up, and it had no pieces, since only a decided batch is dealt. The loss of every copy is beyond the fault model. But a batch should be final only once its pieces could rebuild it, and this one became final after it was gone.

**Cause.** A block's votes outlive their builders' disks, and nothing copies its batch again while it is undecided. `dealBelow` then passes over a lost batch, so that the later ones can become final, and they make it final too.

CometBFT also precommits whatever a quorum has prevoted for, so builder 3 decided a block that it had refused.

**Fix,** in `comet/stored.go`. A builder that holds a block with a quorum's prevotes fetches its batch, again and again, even while it may not vote. No later proposal takes that batch's place on the disk.
And a builder precommits only a block whose batch is on its disk. So every commit shows that a quorum had the batch as they precommitted.

**Cost.** Nothing where a builder has prevoted for the block. Otherwise its precommit waits for the batch, for the round's last timeout at most, and the round can be lost.
If a third of the builders are locked on a block whose batch is gone, the chain now [waits for operators](bug-56-locked-on-a-lost-block.md), where the others used to decide it and give it up.

**Tests.** `TestAnUndecidedBatchOutlivesDisksThatAreLostOneByOne` plays the table above on real engines in virtual time, and lost the batch before the fix. `TestNoBuilderPrecommitsABlockWhoseBatchItLacks` fails without it too.

## The deal comes before the notice

**What the first fix left.** Notices and pieces travelled side by side. A relay that had a notice showed it to builders that had lost their disks, and they gave the batch up with its items, where they would otherwise have made another.
The window lasted for as long as most relays were away. On real processes, 7 relays of 9 were stopped, an item got `replicated`, the builders were wiped, and all came back. The item's relay had kept its disk, and told the item as `included` in a batch that nobody had.

**Fix.** A builder announces and serves to relays only the notices of batches that are dealt: `follower.Shown`. The lost batch is now replaced, and the item is included and served: on real processes, with one builder and with four, in one run each.
No relay has a part of such a notice either, so the loss [bars](bug-18-a-lost-batch-bars-other-items.md) no other item.

Two things broke by that, and were mended:

| what broke | the mend, and its test |
| --- | --- |
| A batch seats new relays that make up most of a group, and they `--join` through a relay. The deal waits for them, they wait for the relay, and the relay waits for the deal: **nothing was final again.** | A deal that fails is made again without the relays that have their seats by that batch or a later one. `TestNewRelaysJoinThroughARelayThoughNoDealCanDoWithoutThem` |
| A builder's `not_final` blamed relays for lacking a notice that it had not shown them. | It names the pieces first, and the relays that are silent. `TestABuilderBlamesNoRelayForLackingANoticeThatItHasNotShown` |

For the first, relays could have pulled the amendment ahead of the deal. But by reading, if the builders then lost that batch, the relays would refuse the batch that replaced it, and nothing would be witnessed.

**Tests.** `TestNoRelayGetsANoticeBeforeItsBatchIsDealt` looks at what relays come to have, also when they pull what nobody has announced, so it guards any later way of sending notices. `TestAReplicatedItemOutlivesABatchThatWasNeverDealt` plays the loss on whole nodes. Both fail without the fix.

**Cost.** The deal and the pledges now come one after the other. The time is from a batch's date until a relay takes the batch as witnessed. Round trips are 20 to 200 ms, and most items come in bundles.

| | blocks | median time, before and after | mean items in a relay's pool | the most |
| --- | --- | --- | --- | --- |
| real processes on four cores: 8 relays, 4 builders, 5,000 items/s, the `free` prover, two runs each | 1 s | 2.09 and 2.10 s; 2.54 and 2.42 s | 10,400; 10,700 | 22,700; 23,600 |
| | 10 s | 2.32 and 2.16 s; 3.10 and 3.04 s | 33,400; 36,300 | 55,300; 60,700 |
| simulated: 160 relays in 4 shards, 4 builders, 11,000 items/s, the `rated` prover | 1 s | 2.25 s; 2.44 s | 4,600; 5,000 | 10,500; 11,100 |
| | 10 s | 2.63 s; 3.56 s | 19,900; 22,600 | 42,200; 45,300 |

So a deal that is spread over a fifth of the interval now adds about half of that time, and a round trip. The full size was not run.
While no builder can deal, relays drop no segment until it expires, so near the rating their pools fill and they refuse. No change to the roster reaches them then, so they go on passing a removed relay's segments, which builders refuse.

**The simulator doesn't wait for deals,** so there the fix changes nothing. The simulated figures are with [a patch](../results/bug-905-simulated-deals.patch) that makes it wait. With that patch, 221 of the gate's 224 scenario files kept their verdicts. The other three are open bugs, whose marks fit one run:

| scenario | with the patch | on four other seeds, without the patch and with it |
| --- | --- | --- |
| `a-gateway-returns-among-hostile-builders` | Bug 941 did not show. | not run |
| `a-slow-prover-among-many-builders` | 4 items overtook `logged` ones, which its mark does not allow. | The same came on two seeds, and on one. |
| `short-lives-end-while-builders-are-behind` | 235 items were covered late, and its cap is 200. | 209, 0, 209 and 41; 223, 0, 161 and 340. |

That looks like chance, but the patch would need those marks changed, so it was not kept. The random searches were not run with it.

**Under faults,** on real processes and four cores, `tidewater forks` passed on four seeds, on three with `--relays` and on three with `--hostile`. Twelve of fourteen disk scripts of the outside check broke only what their marks allow, though three of those had too few cores for a verdict on lateness.
`stale-relay-first` leaves stories `undecided` for over 12 ticks, with the fix and without it: [bug 1221](bug-1221-final-waits-for-each-old-batch.md).

**`one-witness-wiped` exceeded its mark,** which [a review](../reviews/review-of-the-deal-before-the-notice.md#the-outside-check) then replaced. Five relays of six are cut off for 26 s, the builders are wiped, and the chain then stands for 28 s, by [bug 100](bug-100-most-relays-away.md). Items live 40 to 50 s.

| | included | in a batch that nobody could fetch | barred | expired in the halt | stories still `undecided` at the end |
| --- | --- | --- | --- | --- | --- |
| without the fix | 1,038 | 175 | 236 | 5 | 36 |
| with it, in two runs | 1,145 and 1,110 | 0 | 0 | 306 and 273, where the cap is 10 | 201 and 240, where the cap is 200 |

The undealt batches are now replaced, so their items wait through the halt, and most don't outlive it. By reading, their stories end late since the chain's dates leap further ([bug 13](bug-13-all-clocks-ahead.md)).

## A notice alone ends no story

A hostile builder can still show the notice. The chain then goes on without the batch, and the next batch's witnesses make the lost one witnessed too.

**Fix.** Each builder's pledge names the highest batch that the builder lacks. A notice ends a story only once over a third of the builders have pledged that they have the item's batch, so an honest one has. Any quorum has that many honest builders, so liars can't hold a story up.
Otherwise the story waits for the batch, or for a proof from a census or a search. The relay says 503 while it keeps the notice, and then `undecided`.

| other ideas | why not |
| --- | --- |
| End no story at or below a head's loss. | The witnessed batch may be the lost one itself, or a later one that was decided before the loss. And no head names a loss whose items have all expired. |
| Count nothing as dealt above a lost batch. | Nothing would ever be final again. |

**Tests.** `TestANoticeEndsNoStoryUntilAnHonestBuilderHasItsBatch`, and on whole nodes `TestNoItemIsToldAsIncludedInALostBatchWhoseNoticeWasLeaked`. Both fail without the fix.

**Cost.** A byte in each denial, and up to a few in a builder's pledge once it prunes. While most builders are fetching a batch again, its stories end later.

## What is left

Every honest builder that has a decided batch loses its disk before the batch is final, no pieces can rebuild the batch, and some node still shows the commit. The chain gives the batch up. Its items are in no batch that anybody has, though their relays kept them, and their stories stay `undecided`.
That node is a hostile builder, or a relay to which one has shown the notice. It can also be an honest relay that kept the notice while the pieces were lost. On real processes, with three relays of six away, the builder and two other relays were wiped, and 20 `replicated` items of the sixth stayed `undecided`.
By reading, it can be an honest builder that kept the commit and never had the batch, too.
The last test above has the expected failure. A hostile builder that kept the batch can also give the relay a proof of inclusion, and the story then says `included`, truly, of a batch that no honest builder serves.

**No rule for relays closes this.** Say that a relay took a notice only with the word of over a third of the builders that the batch is dealt. That costs a tick more. But the hostile builder needs no relay: it shows the commit to the wiped builders itself, and they must take a quorum's commit.

**No rule at all saves the item from a hostile builder.** This is by reading.

1. A commit shows that a quorum stored the batch, and so over a third of the builders are honest and stored it. For the batch to be lost, all of those must lose their disks before any hands it on.
2. The other builders are no quorum. So no block comes until some of those that lost their disks vote again.
3. Such a builder [waits for every other builder](bug-55-a-builder-in-doubt-waits.md), and it must: the silent one may be honest, and have the only trace of a batch that was served (`TestNoSurveyTakesEmptyRelaysForALaunchWhileABuilderIsAway`).
4. So the hostile builder need leak nothing. It stays silent until the item's life is over, which is 120 s at most, unless operators give up on it sooner.

Against a hostile builder, a cure would turn `undecided` into `expired`, so that the wallet could sign again. It would save the item where the node with the commit is honest.

| left to try | what stands against it |
| --- | --- |
| Relays pledge only on the word of over a third of the builders that the batch is dealt. A majority of the jury that have kept their disks then show that a lost batch was never witnessed, and the next head makes that batch void, so that its items can be included again. | A new field in the head, and a new rule for the ledger, the censuses and the fates. Relays must take back the segments that they dropped. With too many relays wiped, the batch may have been final, and must stand. |
| Builders precommit only once the batch is dealt, so that a commit is the evidence. | The chain would stand still whenever `final` now waits, and items would expire with no disk lost. |
| Put the batch together from its origins, which keep their segments until it is witnessed. | It needs a new message, and one origin that is hostile or wiped spoils it. |
