# Bug 13: every node restarted an hour ahead (partly fixed)

**Found by** the review at 2efa78f.

**How it showed.** Relays deleted accepted items, and batches were dated an hour ahead. Mending the clocks changed nothing, and after another restart the chain waited for that hour.

**Cause.** To the nodes this is the same as an outage of an hour. They did two things by that time that can't be undone: deleting, and making every expiry up to a batch's date final.

**Fix.**

- Items and stories stay on the disk ([bug 10](bug-10-two-relays-one-wrong-clock.md), [bug 27](bug-27-a-clock-deletes-stories.md)), and running nodes follow clocks that are mended ([bug 14](bug-14-all-machines-sleep.md)).
- **A false date is avoided if it can be.** A builder whose time began over 130 s after the last batch proposes and seals only once it holds an item that is alive by that time, or relays that stayed up vouch for it, or 10 minutes have passed.
  Meanwhile, and for 13 ticks after its clock is set back, it denies no item, and relays refuse with a time to retry what they would reject.
- **If one is taken, the chain comes back by itself.** The cleared time, up to which a head closes expiries, is no longer always its batch's date. After a leap of the dates it goes on by the builders' steady clocks
  ([the rules](../../docs/protocol/chain.md#leaps); `chain/leap.go`). So the items that a false date passes are not finally expired, the ledger forgets none, and dates can fall back with no command.
  What is closed stays closed, and the ledger has every included item that is not, so nothing is included twice or after it was denied.
- A segment that a false batch settled is carried again, since the batch may have left out items that are alive.

**Tests.** `TestTheChainGoesOnPastAFalseDate`: a minute and an hour ahead, with a client that shares the error, and every item is included once. `TestNoWayPastAFalseDateIncludesAnItemTwiceOrOneThatWasDenied` sets clocks at random,
with hostile proposers and a builder that joins at each height. Also the rest of `chain/leap_test.go`, `TestTheChainTakesNoFarDateThatNoClientBearsOut`, `TestAnExpiredItemBearsNoDateOut`,
`TestTheFirstItemStartsTheChainAfterALongOutage` and `TestRelaysThatStayUpLetAnIdleChainGoOnAfterALongOutageOfItsBuilder`. The simulator's chain judges dates by the true time, and says nothing of this.

**On real processes.** With every node restarted 40 s ahead for 10 s, twelve batches took false dates; the chain went on as the clocks were mended, and all 442 accepted items were included.
In the outside check's `all-wake-ahead` all were too, no batch or seal had a false date, and no answer was wrong. Both still fail, for what happens while the false time lasts and just after. The first ran on busy cores.
The case that first showed the bug (`internal/lab/search/testdata/clocks/all-ahead.toml`) loses nothing and takes no false date. On real processes all 479 accepted items were included; 27 of them were covered up to 5 s late, no block came from 8 s to 20.5 s, and builders were ready 1.6 s late once the clocks were mended at 15 s.

**Cost.**

- After all builders and most relays were down together, `expired` comes later by the time that they were down, for two minutes. If that was over 130 s, it is two minutes late at first; an item that expired in the outage, over 130 s after its start,
  waits for as long as the outage had then lasted; and an idle network makes no block, and answers no builder's lookup with 404, for up to 10 minutes. The ledger is up to twice as large for those two minutes.
- A head with a leap is about 25 to 60 bytes longer, and 12 more for each span. A search for an item reads two horizons of the index, where it read one.
- If clients shared an error of over 130 s, the expiries that the chain passed then stay closed: when their true time comes relays reject them, for as long as the error lasted and up to 130 s more. Such items may have been included, or denied.
- Names that relays signed under a false time are passed over when it comes. All relays then refuse at once, for as long as it lasted and some seconds more.

**Not taken.** Letting the one time fall back, on a request that operators sign. Checkpoints, witnesses and pruning all rest on its rising, it would have barred two minutes of items, and the items that the false date had passed would have stayed expired.

At first the head's own time was the one that lagged. A branch that replaces another could then seem the earlier, and `TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed` failed.
And any date below a far run's first ended it, so one proposer that dated its block back after a true outage could close two minutes (`TestADateThatIsOnlyAMomentEarlierEndsNoRun`).

**Attacked.** Someone who did not write it found that keeping items had caused a wrong answer. A restarted builder recalls what it has sealed by its last batch's date. After a false one it recalled nothing,
and sealed items twice. A builder whose time is behind its own last batch now seals nothing for up to 120 s. `TestAFalselyDatedBatchMakesARestartedBuilderSealNothingTwice`. That was before the way back was built.

Someone else attacked the way back, and found four faults. Each is mended, with a test that failed before.

- **The ledger could grow for as long as an outage had lasted.** If the cleared time reached a run's first date while still far behind, by a hostile proposer's choice or in a second halt, a new run began that had to wait
  for the old one's items. Nothing that was included since could be closed meanwhile. The run now goes on. `TestTheLedgerStaysShortHoweverTheClearedTimeReachesARun`.
- **A builder that came back over two minutes after the others refused all their proposals.** If the chain needed its vote, it waited for that builder's own turn. One that is not anchored now proposes only what every voter allows,
  at the price of a cleared time that is further behind after a long wait, and a third of the builders can vouch for the time as relays can. `TestBuildersThatStartedAtDifferentTimesAllowEachOthersProposals`,
  `TestBuildersThatStayUpVouchForTheTimeOfOneThatRestartsWithItsRelays`.
- **The roster was searched as if dates only rose.** After a falsely dated amendment, later ones came into force late, went out of force again, and changed what had been in force in past ticks.
  Each now brings in all before it. `TestAFalselyDatedAmendmentHoldsUpNoLaterOneAndChangesNoPastTick`.
- **The end of a second far run brought back a loss from the first.** Builders that had seen it barred items again, and refused the blocks of those that had joined since. The random test of false dates met that once in about 2,000 chains,
  so it failed now and then. A ledger now keeps what each run's end has taken off its losses. `TestNorDoesItWhenALaterFalseDateIsMended`; 12,000 more random chains passed.

No item was included twice, or after it was denied, in 4,000 random chains with false dates, outages, hostile proposers and lost batches (`TestNorDoesAnyLossOfBatchesUnderFalseDates`).
Replaced branches under a false date were only read, and none of these mends was run with an outage of minutes on real processes.

**One rule for what voters allow.** They had allowed 130 s more than they knew to have passed, so that builders that started at different times would agree. A hostile proposer could so close every waiting item by any false date, and an anchored one still lost its turns.
Now the slack is a stride: a block interval and a round, which a proposer could make items wait by keeping silent. It can't be gained twice from one leap. Builders agree by telling each other instead: a third that vouch for a time make the others vouch, and a proposer goes by it only once a quorum do.
The end of a trial spreads in the same way. `TestAHostileProposerClosesNothingAliveByAFalseDate`, `TestABuilderThatStayedUpProposesWhatThoseThatCameBackAllow` and `TestTheTrialOfATimeEndsForAllBuildersTogether` each fail without their part of that.
Its cost is that after an outage of all nodes the cleared time is behind by the whole wait for the first block, less a stride, and falls further behind with each block that takes longer than one.

A ninth span used to close the expiries between two others with no census. A head with eight now closes that gap itself (`TestEachExpiryIsInACensusAfterManyFarDates`, which failed before).

**Attacked again.** Someone who did not write that rule sent false claims to be anchored, on the stage. One hostile builder of four gained nothing. But one hostile relay of 16 did, if the builders heard it before their other feeds:
it was then most of those that they heard, and two that vouch keep all vouching for good. The chain closed the false hour, and an accepted item was lost. A builder now needs half of the feeds that the layout gives it, heard or not.
`TestTheFirstRelaysThatBuildersHearCannotVouchForAFalseTime` failed before. The cost is that `expired` is late after an outage of all builders and half the relays.

**No relay's word.** That many hostile feeds could still do it. So could one hostile builder of four with the feeds of one other, since together those two are a third. Hostile relays say just what relays that stayed up would,
and nothing may be dropped however many they are. So builders now close no expiry on their word. It only lets an idle chain go on, which can be undone.
The test above was expected to fail for 15 hostile relays of 16, and passes. `TestAHostileBuilderAndTheFeedsOfOneOtherCannotVouchForAFalseTime` failed before.
We first built a rule that took the relays' word once a quorum of the builders had it. That passed the second test, but not the first.

**The machine's uptime** takes their place. An anchored builder saves when its machine started, by its own time, with the boot's ID (`node/anchor.go`). If its next life in that boot has a time that agrees, it is anchored at once, as if it had stayed up.
So `expired` is on time after an outage of processes, even of all nodes, where it was late. `TestABuilderTellsAnOutageFromAStepOfTheClockByItsMachinesUptime`, on real nodes.
**The cost** falls on outages in which over two thirds of the builders' machines restart or lose their disks, or are not Linux. `expired` is then late as after an outage of all nodes, though the relays stayed up: by 32 s after 30 s on the stage.
That showed one more fault. A relay with a slow clock took a batch to bear it out while the cleared time was as far behind. It now goes by the batch's date (`TestTheDateOfAnOldBatchDoesNotBearOutASlowClock`, which failed).

**A halt soon after an outage** put `expired` off by its own length too. The keeper of the list of promises found it: after 5 s with all nodes down, and then a cut of 45 s, stories were 51 s late.
A proposer asked for a stride at most, in case a voter had only just started. Builders now say in their beats whether they have started since their newest batch, and if none has, it asks for all that it has seen pass.
Voters allow what they did before, so a liar can only bring the old delay back, or fail a round. `TestAHaltSoonAfterAnOutagePutsNoExpiryOffFurther` failed before.
On real processes and busy cores, that case then had no lag. With three builders wiped before the cut, it was 12 s after it.

**The wait for the first block** counted as an outage too, though every builder saw it pass. In the outside check's `one-witness-wiped`, `expired` was 57 s late, of which 29 s were such a wait, and 201 to 274 stories had not ended when the run did.
A Beat now says since when its builder has kept its time, in place of whether that is after the newest batch. A proposer asks for what has passed since the latest such time, less a tick. Voters allow what they did before.
In two runs every story then ended, about 32 s after its expiry. `TestAWaitForTheFirstBlockAfterAnOutagePutsNoExpiryOffFurther` fails without it. The time from the last batch that survives until the last builder is back still counts.

**A change to the roster** that a falsely dated block granted was in force for relays only from that date. A block with no requests now has an empty amendment if its date has fallen back from the last one's, and that brings in all before it, 12 ticks later.
`TestAChangeThatAFalselyDatedBatchGrantsIsInForceOnceTheClocksAreMended` failed before. It costs one more certificate at every node.

The case that first showed the bug was run again on real processes: all 479 items were included and no date was false, 38 pairs were late, and builders were ready 0.4 s late.
One run of `all-wake-ahead` had five items in a batch that the checker never fetched. Its record is gone, but in the next the last batch had five items and became final 0.1 s before the recording ended. The checker now fetches that batch before it stops.

**Attacked** by a tester who did not write it, for the uptime, the `fresh` bit and the relays' word. Reading found no way to close an expiry that has not passed. Hostile relays and the amendment were only read.
On real processes, all nodes were down for 140 s, and no client sent afterwards. Every story had ended 13 s after their start, where there had been no block for 10 minutes.
In one run all clocks stepped ahead four times, by 40 or 100 s, with restarts and a halt. No `expired` came before its true time or for an included item, and the chain came back each time.
But an item that is accepted under a false time, and is in no batch when that is mended, waits until its segment's tick really comes: 40 s, in two more runs, which lost none. In the first run three such items expired, since the clocks were wrong again by then, though six batches with true dates had come meanwhile.

**Fix for those.** A relay whose clock is set back [salvages](bug-39-two-processes-one-key.md) the pending items of its segments that are now ahead, each as soon as a row may have it. It no longer calls one `lost` that has such a second segment.
`TestAnItemThatAFalseTimeLeftInNoBatchDoesNotWaitForThatTime` failed before, and so did `TestAnItemThatHasAnEarlierSegmentIsNotGivenUpWithItsFirst`, in which an error of 150 s lost the item.
A tester then found that items which were only in the log were bundled with some that had to wait, and waited with them. Those are now set aside first: `TestAnItemInTheLogIsNotBundledWithOneThatMustWaitForItsRow`.
It costs a second copy of those items, without credit, and a look through them in each tick. An item that expires over 240 s after the mending can have no row while the relay keeps it, and is `lost` as before.

**Still open, and why no node can do better.** Take two runs. In one, every machine is off for a time E, and comes back with a right clock. In the other, all restart at once with clocks that are E ahead, as are their clients'.
Every node has the same disk, clock readings and messages in both, until the clocks are mended. So it acts alike in both.

- In the first it must go on, so in the second batches have false dates. An item that the false time has passed is in no batch meanwhile, since in the first it has expired. `TestClocksThatAreAllAnHourAheadLoseNoItem` bounds that lateness, and is expected to fail for it.
- An expiry x that passed in the outage must be called `expired` 25 s after it, in the first. In the second that would deny an accepted item which is alive. We keep the item, so `expired` is late (`TestAnExpiryThatPassedInAnOutageIsClosedSoonAfterIt`).
- However long that is put off, stories end some time in the first run, and from then on the closed expiries keep near the dates. If the clocks of the second are mended later than that, every item with a true expiry up to E ahead may have been denied, and no batch may include one.
  So the chain waits, and relays refuse (`TestTheChainGoesOnPastANearFalseDateThatOutlastsItsTrial`). By then all that was accepted before the leap has really expired, and what was accepted last is included after the wait.
  That takes two minutes of an error under 130 s, and of a greater one as long as it is large. The very first block's date is believed at once.

By reading, a story with a far expiry keeps all later ones in memory and on the disk until then.

Someone tried to refute the argument. It holds for machines that were switched off. Where only the processes restart, the two runs differ in the machines' uptime, which builders now read.
But that can only bear a time out. A virtual machine that was paused has counted too little, and a clock that was wrong may have been put right, so nodes must still [follow wall clocks that all move](bug-14-all-machines-sleep.md).

**Tried, and not kept.** Every node starts by its uptime, and not by its wall clock. In `all-wake-ahead` they then followed their wall clocks after the usual trial of a jump, and the same promises broke: 59 of 475 submissions were refused, where 50 had been, and builders were ready late.
Both runs were on busy cores. In both every accepted item was included. Not to follow would bring bug 14 back.

**Attacked** by a tester who did not write it: the empty amendment, on real processes, with every clock 40 s or an hour ahead as a relay was replaced. It came in all four runs, and the change was in force 6 s later. Restarts, wiped nodes and `verify` took it.
Items from the false time were late, as above; those of a client that shared the hour's error were still pending when the run ended. After one restart two relays refused for over 30 s, for the names that they had used.

**Attacked** by a tester who did not write it. On real processes, with all clocks 40 s fast and then mended in a halt, with or without restarts, every item that was accepted under the false time was included once; but after a restart 6 to 9 of them waited 25 to 43 s, since the log's items were bundled with one that had to wait. That was mended, and in four more runs none waited 20 s; a few short-lived items from before the step still expired in most runs. With an error of 180 s that clients shared and batches took, none of the 79 pending items was included: 71 ended `expired` before their true expiries, and 8 `lost` (one run).

**Left to try.** Nothing within this format. What is left follows from the two runs. Items that named a recent block, and not only an expiry, could be told from those that were denied, and so end the wait in the last case.
But that is another format for every wallet, and an item would die with a [replaced block](bug-94-unwitnessed-branch.md).

## Items that were pending when the clocks were mended

With an error of over 130 s that batches had taken, they ended as `lost` or `expired` before their true expiries. There were two causes: a relay let them go 120 s after its clock was set, and the end of a far run closed every expiry up to the latest that it had included.

**Fix.** A relay keeps an item that is alive by its own time. One that is only in the log joins the late items, which are written again so that the log can shrink. And dates that fall back from a run close nothing, if its expiries are within 780 s of the cleared time.
`TestAnItemThatWasAcceptedUnderAFalseTimeIsIncludedBeforeItsTrueExpiry` failed before: with an error of 3 minutes the items were `undecided` in a closed span, and with 10 they were `lost`. Without the rewriting, the log grew by every later item (`TestAnItemThatWaitsLongForItsRowKeepsNoOtherInTheLog`). The two random tests of false dates passed 4,000 chains each. On real processes (one run), three relays and a builder restarted 180 s ahead, a batch took that date, and 20 items were logged before all restarted with right clocks. All 20 were included, 97 to 118 s later, and none was called `lost` or `expired`.

**Why not for any error.** The ledger follows from consecutive batches. So while a run's expiries are open, builders prune nothing since the run, a builder that starts needs all of those batches before it votes, and a batch that is lost with its tags bars every item.

| expiries left open | batches needed to vote, at 2 s | |
| --- | --- | --- |
| none, as before | 65 | loses what was pending |
| **up to 780 s ahead** | 390 | chosen: builders keep 790 s anyway |
| an hour ahead | 1,800 | over 20 GB at the rating, for each new or wiped builder |
| any | no bound | a wrong year stops pruning for a year |

So after an error of over about 11 minutes, pending items still end as `expired` early, and never falsely: no batch includes them. `TestTheEndOfAFalseTimeThatWasAnHourAheadClosesTheExpiriesThatItIncluded` holds that edge. It takes a quorum of the builders with one wrong time.

**Left to try.** A head could name the run's heights, and builders keep and fetch only those beside the last horizon. That would end the bound, but the keeper and the backfill all assume one unbroken run.
An item that a busy relay had bundled, and not yet closed into a segment, when its clock was set back was at first still `lost`, if it then expired over 4 minutes ahead. `TestBundledItemsOutliveTheSettingBackOfTheirRelaysClock` confirmed that.
Keeping the bundle would hold the whole log for as long, and keeping its items' own proofs would take 128 KB of memory for each. So the relay closes the bundle under a name that is yet to come (`outbox/ahead.go`), and its checkpoint keeps the segment.

## Clocks that jump under running nodes

[Twelve seeds of the search](../fifth-search.md#clocks-that-jump-alike) show the same with no restart. `scenarios/open/seed-270113374-all-clocks-jump.toml` is expected to fail.
