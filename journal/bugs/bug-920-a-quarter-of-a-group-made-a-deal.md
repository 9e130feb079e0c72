# Bug 920: a quarter of a group was enough to make a batch final (closed)

**Found by** comparing the guarantees with those of 594437d.

**How it showed.** They had promised that over a third of the builders each reach half of their relays before a batch is final. With [covers](bug-26-a-final-batch-is-gone.md#covers) a quarter was enough, and the promise had been reworded to say so.
Of 64 relays and four builders, four relays could then hold all of the one honest builder's pieces. Six may be hostile.

**Cause.** The fix of a stall counted pieces, where the promise counts disks.

**Fix.** No builder deals a cover, and no relay takes one. Those that relays have are still read. Dealing an old batch again replaces a piece only while half of the group answers, as mending does.

**Cost.** Bug 26's stall is as it was at 594437d: with one builder of four down, 18 well-chosen relays of 64 are enough, and not 26.

**Tests.** `TestADealFailsUntilHalfOfTheGroupHaveSyncedIt`, `TestASurveyFailsJustWhenADealWould` and `TestRestoringAnOldBatchPushesOutNoLaterOne` are as strict as before covers.
`TestABatchComesBackFromTheCoversOfAnEarlierRelease` and `TestNoRelayTakesACoverFromABuilderOfAnEarlierRelease` are for an upgrade.
