# Bug 13: every node restarted an hour ahead (partly fixed)

**How it showed.** Relays deleted accepted items, and batches were dated an hour ahead. Mending the clocks changed nothing, and after another restart the chain waited for that hour.

**Cause.** To the nodes this is the same as an outage of an hour. They did two things by that time that can't be undone: deleting, and making every expiry up to a batch's date final.

**Fix.**

- Items and stories stay on the disk ([bug 10](bug-10-two-relays-one-wrong-clock.md), [bug 27](bug-27-a-clock-deletes-stories.md)), and running nodes follow clocks that are mended ([bug 14](bug-14-all-machines-sleep.md)).
- **A false date is avoided if it can be.** A builder whose time began over 130 s after the last batch proposes and seals only once it holds an item that is alive by that time, or relays that stayed up vouch for it, or 10 minutes have passed.
  Meanwhile, and for 13 ticks after its clock is set back, it denies no item, and relays refuse with a time to retry what they would reject.
- **If one is taken, the chain comes back by itself.** The cleared time, up to which a head closes expiries, is no longer always its batch's date. After a leap of the dates it goes on by the builders' steady clocks
  ([the rules](../docs/protocol.md#leaps); `chain/leap.go`). So the items that a false date passes are not finally expired, the ledger forgets none, and dates can fall back with no command.
  What is closed stays closed, and the ledger has every included item that is not, so nothing is included twice or after it was denied.
- A segment that a false batch settled is carried again, since the batch may have left out items that are alive.

**Tests.** `TestTheChainGoesOnPastAFalseDate`: a minute and an hour ahead, with a client that shares the error, and every item is included once. `TestNoWayPastAFalseDateIncludesAnItemTwiceOrOneThatWasDenied` sets clocks at random,
with hostile proposers and a builder that joins at each height. Also the rest of `chain/leap_test.go`, `TestTheChainTakesNoFarDateThatNoClientBearsOut`, `TestAnExpiredItemBearsNoDateOut`,
`TestTheFirstItemStartsTheChainAfterALongOutage` and `TestRelaysThatStayUpVouchForTheTimeOfBuildersThatRestart`. The simulator's chain judges dates by the true time, and says nothing of this.

**On real processes.** With every node restarted 40 s ahead for 10 s, twelve batches took false dates; the chain went on as the clocks were mended, and all 442 accepted items were included.
In the outside check's `all-wake-ahead` all were too, no batch or seal had a false date, and no answer was wrong. Both still fail, for what happens while the false time lasts and just after. The first ran on busy cores.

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
  `TestBuildersThatStayUpVouchForTheTimeOfOneThatRestartsWithItsRelays`. Turns are still lost if the proposer is anchored and a voter that it needs has nobody to vouch for it.
- **The roster was searched as if dates only rose.** After a falsely dated amendment, later ones came into force late, went out of force again, and changed what had been in force in past ticks.
  Each now brings in all before it. `TestAFalselyDatedAmendmentHoldsUpNoLaterOneAndChangesNoPastTick`.
- **The end of a second far run brought back a loss from the first.** Builders that had seen it barred items again, and refused the blocks of those that had joined since. The random test of false dates met that once in about 2,000 chains,
  so it failed now and then. A ledger now keeps what each run's end has taken off its losses. `TestNorDoesItWhenALaterFalseDateIsMended`; 12,000 more random chains passed.

No item was included twice, or after it was denied, in 4,000 random chains with false dates, outages, hostile proposers and lost batches (`TestNorDoesAnyLossOfBatchesUnderFalseDates`).
Replaced branches under a false date were only read, and none of these mends was run with an outage of minutes on real processes.

**Still open.** No node can tell an error that all share from a sleep, or an outage. So while it lasts, batches can have false dates, and items are late, or rejected for their expiry. And stories must end some time, so the chain does in the end believe a date:

- one under 130 s ahead after two minutes, or at once if a hostile proposer says so. It then waits for that date when the clocks are mended. `TestTheChainGoesOnPastANearFalseDateThatOutlastsItsTrial` is expected to fail.
  Against a date that is further ahead, a hostile proposer can likewise close 130 s, which expires every waiting item (`TestAHostileProposerClosesNothingAliveByAFarDate`), and in two turns all of an error under 260 s;
- a further one once the true time has reached it, if clients shared it;
- that of the very first block.

The later `expired` after a true outage breaks the promise that stories end within 25 s (`TestAnExpiryThatPassedInAnOutageIsClosedSoonAfterIt`). When a ninth span makes a head join two,
the expiries between them are closed with no census (`TestEachExpiryIsInACensusAfterManyFarDates`).

By reading: a change to the roster that a false batch grants is in force for relays only from that date or the next change, and a story with a far expiry keeps all later ones in memory and on the disk until then.
