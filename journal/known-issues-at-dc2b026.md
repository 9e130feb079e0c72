# The open bugs at dc2b026, in full

The README had this list until it became three quarters of the page. [The README's end](../docs/known-issues.md) has today's, one line each.
This copy keeps the cases and figures that those lines leave out. It is not kept up to date.

| bug | lost data and wrong answers |
| --- | --- |
| [13](bugs/bug-13-all-clocks-ahead.md) | While nearly all clocks are wrong alike, nodes go by them: batches can have false dates, and items are late, or rejected for their expiry (`conformance/run all-wake-ahead`). With no chain they can be given up early, and in [one simulation](results/search-6.txt) a builder dropped some that it had announced. The chain comes back when they are mended; an item that is then in no batch, and expires over 240 s later, is `lost`. If the error was over 130 s and batches took it, nearly all that were accepted under it and are in no batch end as `expired` or `lost`, before their true expiries. No builder can tell this from an outage in which over two thirds of the builders' machines restart, sleep or lose their disks. So after such a one `expired` is late, by up to its length and that of any halt in the next two minutes in which a builder restarts (`TestAnExpiryThatPassedInAnOutageIsClosedSoonAfterIt`, `TestBuildersThatRestartOnMachinesThatStayedUpCloseExpiriesOnTime`). If it lasted over 130 s and took most relays too, no block is made until a client sends an item, or for 11 minutes; meanwhile the pool and the stories of expired items are 503 (`TestAnIdleChainGoesOnAfterALongOutageOfAllNodes`). And an error that has lasted two minutes, and longer than it is large if that is over 130 s, is taken for the truth and waited out (`TestTheChainGoesOnPastANearFalseDateThatOutlastsItsTrial`). |
| [15](bugs/bug-15-a-backlog-is-no-flood.md) | After a long cut heals, a large backlog is covered late: `scenarios/open/a-backlog-on-few-long-links.toml` and `the-oldest-of-a-late-backlog`. At full size in the simulator, with half of the relays cut off for 35 s and a tenth hostile, new items were late too, and 3 of 949,000 expired at honest relays in the last run: `scenarios/slow/sharded-long-cut.toml`, which is too large for CI. |
| [17](bugs/bug-17-batches-given-up-while-served.md) | If a quorum of the builders lose batches, and those that have them take over 45 s to send them, the chain gives the rest up as lost. That bars no item, and builders fetch them however long each takes, and say 503 meanwhile. `TestNothingIsGivenUpThatAnHonestBuilderTakesAMinuteToSend` shows it. |
| [18](bugs/bug-18-a-lost-batch-bars-other-items.md) | If a batch is lost, and so is every copy of some shard's part of its notice, at builders, at relays and in their pieces, items that expire as early as that batch's could are held back, and new ones get 503. Unless it turns up they expire, within 130 s, and stay `undecided`. Nothing can tell them from the batch's own, so no fix is possible: `TestAnItemIsIncludedThoughEveryCopyOfABatchAndOfItsTagsIsGone`. |
| [19](bugs/bug-19-expired-of-an-included-item.md) | For up to 130 s after it starts on an empty or old disk, a relay that lacks some notice, or has only its shard's part, can't tell an included item that is sent again from a new one. If no builder has told it by the time of its answer, that is `undecided`. It is not false, but the relay has not caught up before it answers. While builders are in doubt, a ready relay may also refuse such a resend. `TestAWipedRelayThatHearsNothingOfTheChainCatchesUpBeforeItAnswersAResend` shows it. After every builder has lost its disk, new items can be `undecided` for about 10 s (`conformance/run builders-disks`). |
| [25](bugs/bug-25-one-disk.md) | Two peers that both give false receipts can have an item acknowledged that no other node has synced, if none of its relay's other keepers syncs it within a tick, as in a cut. It is lost if its relay's disk goes before an honest peer has it. `TestTwoLiarsCannotHaveAnItemOnOneDiskAcknowledged` shows it. |
| [26](bugs/bug-26-a-final-batch-is-gone.md) | Relays can rebuild recent final batches. One is gone for good if every builder's disk is lost, and also over half of each builder's relays' disks; or it is older than their 64 MB of pieces, or was 130 s old before they were in reach. `conformance/run builders-disks` shows the first. Builders then say 503. A story stays `undecided` if the tags that would tell are gone too (`TestAfterALossAnItemThatNoBatchHadEndsAsExpired`). `final` waits for the pieces and their mark, so it can stall while a builder and under a third of the relays, picked by their groups, are down (`TestBatchesBecomeFinalThoughABuilderAndHalfOfTwoGroupsAreDown`). |
| [38](bugs/bug-38-removed-while-cut-off.md) | A relay that hears late of its removal, in a cut or after a halt, acknowledges items meanwhile. Its keepers put those in segments of their own, or if they are removed too or are builders, they and it hand them to members that do. Nobody does if every one of them is stopped until the items expire, or while an overload lasts, or if the members that took them fail within seconds and either stay down or have nobody left to remind them. Its items from before the removal can then be lost as well, and their clients must send them again. `TestAnItemIsCarriedThoughItsGiverStopsAndItsHeirsRestartAsTheyTakeIt` shows it. The items of a relay that stays down and keeps its seat are handed on by its removed keepers only if they are relays, and have not exited. |
| [39](bugs/bug-39-two-processes-one-key.md) | Two processes with one relay's key both accept, if its address in the roster doesn't tell them apart: it leads to each, or to neither, or has moved from one to the other within the first's last 10 s or since that last lost a link. Some of their items then wait for a batch to show that they need another segment, so they are late, and short-lived ones can expire. They are lost if their process has gone by then, and their keepers are builders or in an overload. `TestOfTwinsThatTheirAddressDoesNotTellApartOnlyOneAccepts` shows that both accept. |
| [41](bugs/bug-41-items-that-no-block-can-include.md) | An item needs its way to the proposer and a block interval. With blocks over 6 ticks apart, relays therefore reject items that live less than both, also those that a block would have included (`scenarios/open/lives-shorter-than-a-block.toml`). With 5 or 6 ticks a block comes early for such an item, but an embedding chain's own engine keeps its own pace. |
| [44](bugs/bug-44-replaced-batch.md) | If every copy of an old batch's next notice is gone, and a third of the builders or fewer have the batch, only they serve it and those below. The others answer 503, since they can't tell it from one that was replaced (bug 94). `TestBelowALostNoticeABuilderFetchesWhatAnHonestOneHasAsWitnessed` shows it. |
| [53](bugs/bug-53-former-builders.md) | A quorum of former builders can mislead a new or wiped node that has no checkpoint, while genesis is within the trusting period (`TestANodeWithOnlyGenesisTakesNoFalsePastFromAFormerQuorum`). Evidence from before a change of builders can't be judged once every builder has pruned the batches since then (`TestAWalletJudgesOldEvidenceByTheHeadsSinceThen`). |
| [87](bugs/bug-87-all-peers-confirm-a-wrong-clock.md) | A relay that starts with a wrong clock believes it while it hears no honest builder, or too few in its first seconds (`TestNorCanTheyWhereTicksAreLong`), if its peers or its hostile builders confirm it. What it accepts meanwhile is late; it deletes nothing by that clock, and learns the time once it reaches a third of the builders. If that clock was ahead, it may refuse items for a second or more when the ticks that it used come round. Test: `TestARelayThatOnlyLiarsAnswerLearnsTheTimeOnceItsItemsAreLate`. |
| [90](bugs/bug-90-a-vote-that-nobody-kept.md) | A builder that comes back on an old or empty disk can sign a second vote in one step, if every node that had its first has lost its disk too. No fork has been seen to follow, but whoever kept the first vote holds two that conflict. `TestABuilderSignsNoStepTwiceThoughEveryCopyOfItsVoteIsLost` and `conformance/run every-copy-of-a-vote-is-lost` show it. |
| [92](bugs/bug-92-seats-picked-for-one-height.md) | The order of proposers is public, so whoever can pick which third of the builders to corrupt or stop can pick those that are in a row at one height. The chain then stands for all of their turns, that one time, and items can expire (`scenarios/open/seats-picked-for-one-height.toml`). |
| [94](bugs/bug-94-unwitnessed-branch.md) | A batch that is not yet witnessed can be replaced, if a third of the builders lose their disks before a relay knows of it, or while those that do are away. `decided` events and stories have then named it, as not final. Nodes go over by themselves and keep their items, by a restart of 2 to 3 s in which they refuse items, cover them late and end requests early. A builder that signed it doesn't vote until the chain has passed those heights. If it returns before its replacement is witnessed, and 45% of the relays take it first, nothing is served until operators choose (`TestABranchThatReturnsBeforeItsRivalIsWitnessedHoldsUpNeither`). A peer that has kept its notices can make a relay that starts within 130 s restart once (`TestNoPeerMakesAStartingRelayStartAgain`). A node needs an empty folder if the replaced branch changed over two thirds of the builders' keys (`TestARelayHearsOfTheWitnessedBranchThoughTheReplacedOneChangedItsBuilders`). |
| [118](bugs/bug-118-builders-that-decline.md) | If all of a relay's peers censor it and its builder is hostile, it needs a spare place at another builder. Hostile relays that feign need in turns can keep those places from it, by calculation for 50 s in 80 at full size, and its items can then expire. `TestLiarsCannotKeepASparePlaceFromARelayInNeed` shows it at one builder. |
| [134](bugs/bug-134-a-new-key-voids-the-pieces.md) | A builder's next key reads the marks that its last left with relays only if the seat was handed down by `rekey`, and most of its group, and over a tenth of all relays, have them. With ten builders or more a group may be too small for that. If no builder can read its marks, and every builder's disk is lost, the batches below a notice that is gone everywhere are not rebuilt, though relays have their pieces. `TestABuildersNextKeyReadsTheMarksOfItsLastThoughItsGroupIsATenthOfTheRelays` shows it. |
| [135](bugs/bug-135-a-witness-that-has-forgotten.md) | Final batches can be replaced if builders forget them, and start while every relay that still knows of them is away, and the relays that answer can't tell that they have forgotten. That takes over a tenth of the relays (one, of up to nine) on old disks that don't show, such as a volume's snapshot, or a quorum on empty ones with no sign of a chain. Such relays can also have builders on old disks say 404 of a final batch. Neither can be told from an ordinary restart or launch: `TestNoSurveyCountsARelayThatCannotTellThatItHasForgotten` and `TestNoSurveyTakesAQuorumOfEmptyDisksForALaunch`. |
| [141](bugs/bug-141-a-relay-pledges-both-branches.md) | If builders forget a batch that is witnessed only after their survey, its witnesses must refuse their rival. They tell it from the chain by its heads. If a quorum of the builders have lost those, or say so, and every relay then pledges the rival, two batches are final at one height: `TestNoRivalIsWitnessedThoughNoWitnessOfTheFirstGetsTheHeads`. |
| [162](bugs/bug-162-a-wiped-relay-witnesses-twice.md) | If builders replace a batch that is not witnessed, relays that then forget their pledges can help to witness both branches on the two sides of a cut. Two batches are then final at one height. That takes over a tenth of the relays (one, of up to nine) on old disks that don't show, as in bug 135; or empty disks under every honest witness of the first: `TestAWitnessOnAnOldDiskHelpsToWitnessNoOtherBranch` and `TestNoOtherBranchIsWitnessedThoughEveryWitnessLostItsDisk`. |
| [185](bugs/bug-185-a-chain-spliced-from-two.md) | After a fork as in bug 135, a builder that returns with one branch serves batches of both, if the others have pruned or lost the height at which it left. If no builder has the next batch any more, and no more than a third have that height as witnessed, it raises no alarm either: `TestAForkShowsThoughNoBuilderHasTheLink`. |
| [225](bugs/bug-225-pieces-wait-for-an-empty-seat.md) | If every honest builder has lost some batches, a hostile one that keeps sending false answers can put off their rebuilding by 45 s each, until new pieces have pushed theirs out. `TestPiecesDoNotWaitForALiarThatKeepsSending` shows the delay. If the relays have lost most notices too, a vacant seat or a dead builder delays those, and the chain can give up a batch that then comes back (`TestNorDoThoseOfANoticeThatIsSoughtForItsTags`). |

| bug | halts and holes |
| --- | --- |
| [23](bugs/bug-23-one-turn-fails-the-rest.md) | A hostile builder's turn can cost the next builder's too, if it has a slow one lock just as the rest move on, and that one has not yet heard of that, or has an older lock at that height. Several such at one height can hold the chain up for longer than is promised. `TestALockThatComesBeforeWordOfTheNextRoundFailsNoHonestTurn` shows one. |
| [29](bugs/bug-29-a-new-builder-is-slow-to-vote.md) | A new or wiped builder fetches 130 s of batches before it votes, which at the rating is 780 MB. If the chain needs its vote, it stands for as long as that takes. `TestANewBuilderVotesInTimeThoughItsLineIsSlowToBringTheBatches` shows it at 100 Mbit/s. |
| [55](bugs/bug-55-a-builder-in-doubt-waits.md) | A builder whose disk is old or empty waits for every other before it votes, so the chain can stand still with under a third down. `scenarios/restored-builders.toml`, on real processes, shows it. |
| [56](bugs/bug-56-locked-on-a-lost-block.md) | If a third or more of the builders are locked on a block, and every copy of it or of its batch is lost, the chain waits until operators release them: a release could fork the chain if one builder lied. `TestOperatorsReleaseBuildersThatAreLockedOnALostBlock` shows it. |
| [57](bugs/bug-57-private-blocks.md) | Hostile relays that give each builder its own version of their segments cost the chain a round before a proposal shows them up, and again at a builder that has restarted. By calculation, with 50 fresh ones in each round it stands for longer than is promised: `TestRivalsFromFreshRelaysInEachRoundCostTheChainLittle`. |
| [67](bugs/bug-67-one-address-floods-the-api.md) | A flood of dials from many addresses, or from a member's, can't be turned away. At about 70,000 a second, over a third of the new connections to that port of a one-core relay were late or failed; open ones were served. Test: `TestANodeNeedNotTakeUpEveryDialOfAStranger`. |
| [100](bugs/bug-100-most-relays-away.md) | While 45% of the relays or more are away, no new batch is served, and builders that start do not vote, though every builder is up. Relays that have just lost their disks, or had saved no notice and started after the launch, count as away too, unless all answer: the fix of bug 1 waits for the relays that could know of a later batch. No design can both go on and keep final batches final. `TestABatchIsWitnessedThoughMostRelaysAreAway` shows it, and so does `conformance/run stale-relay-first`, with a halt of 24 s. |
| [187](bugs/bug-187-a-slow-batch-halts-the-chain.md) | A builder that needs many batches on a very thin line asks for them all at once, and cuts off the rest when one is too slow. At 40 KB/s a chain that needed its vote stood for the 5 minutes that were watched, though the batches would take 2. `TestManyBatchesComeInTimeThoughTwoBuildersSendThemOnOneThinLine` shows the waste. |
| [214](bugs/bug-214-waiting-for-the-founders.md) | A builder that has lost its record of what is witnessed needs a quorum of every jury that there has been, unless over a third of the builders still know, or its own feeds do, by their memory or their disks, name a recent batch, and are over a tenth of the relays. In a network that has grown, it then serves no batch while 45% of the founding relays are away and not removed, and its status doesn't say why. `TestABuilderNeedsNoFoundersThoughItsFeedsHaveForgottenToo` shows it. |

| bug | late items, and admission |
| --- | --- |
| [28](bugs/bug-28-a-backlog-after-a-halt.md) | After a halt of over 40 s at the rated load, the backlog takes more than the two blocks that are promised. They follow each other at once, and nothing expires for it. `TestTwoBlocksHoldAFullPool` shows it. When hostile relays fill the blocks, some items are up to a tick late: `scenarios/slow/copies-keep-a-busy-relay-out.toml`, which is too large for CI. |
| [40](bugs/bug-40-a-blind-relay.md) | In one mesh, a relay whose peers are all hostile can be kept from seeing an overload: a small one with one hostile builder's help, and a busy one with two. The network then accepts about 140% of its rating: `scenarios/open/both-builders-reassure-a-blind-relay.toml`. |
| [73](bugs/bug-73-builders-behind-under-attack.md) | At full size on real machines, builders run short of cores under attack and fall behind: 121,155 pairs were late, the worst at 26 ticks. One machine can't hold that run. `scenarios/open/builders-fall-behind-under-attack.toml` shows the same symptom by giving the builders too few cores, and `TestALoopDoesNotWaitForACoreBehindItsOwnFolds` one likely cause. `sharded-hostile-builders` also fails in the simulator when builders have two cores, as it did before the corrections. |
| [74](bugs/bug-74-relays-start-at-once.md) | When a third of 4,000 relays start at once on the others' machines, a few items are up to 0.6 tick late. A start takes the cores of relays that run beside it: `TestRelaysThatStartGiveWayToOneThatRuns`. The full run has not been repeated. |
| [76](bugs/bug-76-late-as-a-cut-heals.md) | When a cut or a pause of over 3 s ends while every message takes 400 ms, items take up to 11 ticks, and short-lived ones can expire before they are covered. `seed-5300571-late-after-a-cut.toml` and `late-after-a-pause-under-a-delay.toml` in `scenarios/open` show it. |
| [77](bugs/bug-77-late-after-a-long-cut.md) | With a long tick, a relay that starts with a wrong clock beside builders that lie about the time can take over 10 s to return: `scenarios/open/a-wrong-clock-among-liars-at-a-long-tick.toml`. |
| [80](bugs/bug-80-late-beside-hostile-builders.md) | Beside hostile builders, items can be about a tick late at honest ones, and up to four if every message takes 400 ms. `scenarios/open/late-beside-censoring-builders.toml` shows it. |
| [81](bugs/bug-81-censored-all-round.md) | The first items of a relay whose peers and builder all censor it take up to 10 ticks. `a-lane-of-censors.toml`, `an-idle-relay-learns-too-late.toml` and `seed-3000350-idle-and-surrounded.toml` in `scenarios/open` show it. |
| [82](bugs/bug-82-shortages.md) | Items are late at a builder whose line can't carry the others' exports, or the feeds that a heal brings it. A few are late when a builder tries a short uplink again, and when relays run short of cores in an overload. In `scenarios/open`: `a-builder-too-thin-for-the-exports.toml`, `a-heal-fills-thin-lines.toml`, `builders-short-upwards-for-longer.toml` and `starved-relays-are-a-little-late.toml`. |
| [83](bugs/bug-83-overload-with-a-long-tick.md) | With a long tick, an overload can outlast its first 5 s before news of it has come, and its first 10 s after those can have over 125% of the rating. `scenarios/open/an-overload-outruns-a-long-tick.toml` shows it. |
| [84](bugs/bug-84-over-the-rating.md) | Over 125% of a rating of 200 items/s or less can be accepted. With no fault that is often so at 40 items/s or less (`an-overload-at-a-small-rating.toml` and `an-overload-hides-in-a-small-rating.toml` in `scenarios/open`). With faults or a flood it can be over twice a rating of 10 (`scenarios/open/seed-3022296-a-flood-and-a-delay-at-a-small-rating.toml`). |
| [85](bugs/bug-85-under-the-rating.md) | With delays or crashes in an overload, as little as 84% of the rating is accepted, or refusals go on for more than 6 ticks after it: `scenarios/open/too-little-accepted-after-a-delay.toml` and `scenarios/open/refusals-outlast-an-overload.toml`. |
| [86](bugs/bug-86-refused-within-the-rating.md) | Valid items can be refused within the rating: a third in a shard that reaches no builder, or whose only builder has no prover, 7% in a busy shard beside two lying builders or when load moves between shards at a small rating, and 1% as many relays return. `a-shard-with-no-builder.toml`, `two-builders-shut-a-relay-in-a-busy-shard.toml`, `seed-3011190-load-moves-between-small-shards.toml` and `refused-as-half-the-relays-return.toml` in `scenarios/open` show it. |
| [89](bugs/bug-89-speed.md) | No published prover keeps six ticks of 500 ms (`scenarios/open/a-published-prover-at-half-a-second.toml`), and a sharded relay meets its 0.13 core only on tuned machines. The second is a measurement of 4,000 real processes, which no test on one machine can make. With a tick of 2 s the best one just misses the wait's p99: `scenarios/published-prover.toml`, which is too large for CI. |
| [95](bugs/bug-95-a-storm-of-dials.md) | When all builders are short of time their vouchers are late, so relays leave them for others, and those dials add to the shortage: `TestRelaysKeepTheirBuildersWhenAllAreShortOfTime`. Since dials were slowed for this, `builders-on-thin-lines` has four late pairs with `--seed 2`. |
| [101](bugs/bug-101-honest-relays-in-a-flood.md) | While hostile relays flood a network with a very small rating, honest ones that are far below the fair level refuse items too: up to 3% at 20 items/s. `scenarios/open/a-flood-at-a-small-rating.toml` shows it. |
| [102](bugs/bug-102-acknowledgements-take-over-a-tick.md) | An acknowledgement waits for other nodes' receipts, and its p99 is about 1.4 ticks where the target is 1. A relay with one other node in reach answers `unconfirmed`. With a tick of over a second so does a healthy one, to a fifth of first submissions or more (68% with the published prover at 2 s, and 86% at 3 s), where 0.1% may be refused; the same bytes succeed after its tick. This is what the fix of bug 25 costs. `TestAcknowledgementsComeWithinATick` and `TestAtALongTickTheFirstAnswerIsSuccess` show it. |
| [103](bugs/bug-103-refused-as-a-stall-ends.md) | On systems other than Linux, a relay that resumes from a stall of over 2 s refuses the items that come in its first milliseconds, unless their clients give `sent=`. `TestAResumedRelayTakesANewItemThatDoesNotSayWhenItWasSent` shows it. |
| [110](bugs/bug-110-tags-and-pieces-cost-bytes.md) | The tags and pieces that mend bugs 18 and 26 take the worst of 4,000 relays in one mesh to about 9.1 MB/s, over the bound of 8.9, by adding their sizes to an earlier run: `TestTheTagsOfARatedBlockFitInARelaysBoundOnBytes`. |
| [114](bugs/bug-114-large-items-cost-bytes.md) | The rating counts items of any size, so items of 512 bytes take a relay in one mesh past its bounds on bytes: 12.3 MB/s at the rating, where the bound is 8.9 for items of 300, and 13.8 in a flood, where it is 13. `TestTheLargestItemsKeepARelaysBoundsOnBytes` shows it. |
| [124](bugs/bug-124-recounts-hold-up-searches.md) | A builder that was away or has lost its disk lacks the censuses of that time, and must make them again. A story that needs an old census from it waits for one recount for each hostile feed that asks for such a one. By calculation that is two minutes with thirty at the rated load, and it is `undecided` meanwhile. `TestAnHonestRecountWaitsForFewHostileOnes` counts the turns. |
| [147](bugs/bug-147-stories-end-slowly-after-a-halt.md) | After a halt in a busy network, or minutes with no witnesses, a relay with thousands of open stories takes over 25 s to end them if it has few peers, or they have as many. If it restarts in a halt, it then answers for 128 a second on each link that is free, and says 503 of the rest. `TestTheDoubtsThatAHaltLeavesEndInTimeInABusyNetwork` and `TestARelayWithOneLinkThatRestartsInAHaltTellsItsStoriesInTime` show those. |
| [167](bugs/bug-167-a-salvage-looks-like-an-overload.md) | A salvage (bugs 38 and 39) counts as demand at each keeper. Near the rating it so makes an overload of its own: valid items are refused, about 5% at 95% of the rating, and the salvaged ones are late, by up to 30 s after a halt of 40. `TestASalvageHasNoClientRefusedWithinTheRating` shows it. |
| [183](bugs/bug-183-short-lives-keep-expired-items.md) | With no chain, or in a halt, a node that restarts more often than every 120 s keeps its last copies of its peers' expired items while it is asked for no more. If its lives are too short for a merge, or its clock is never confirmed, the copies grow. `TestAKeeperThatKeepsRestartingLetsGoOfWhatHasLongExpired` shows it. |
| [192](bugs/bug-192-a-builder-is-left-with-no-feed.md) | Relays that are cut off together with their builder a second time in ten minutes, or too briefly to try a third of the builders, leave it for ten minutes. It then gets items second-hand, so in a small network the wait's p99 can pass 4 ticks. `TestABuilderThatWasCutOffTwiceWithItsRelaysGetsThemBack` shows that it has no feed. |
