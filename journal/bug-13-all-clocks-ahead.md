# Bug 13: every node restarted an hour ahead (partly fixed)

**How it showed.** Relays deleted accepted items, and batches were dated an hour ahead. Mending the clocks changed nothing, and after another restart the chain waited for that hour.

**Cause.** To the nodes this is the same as an outage of an hour. They did two things by that time that can't be undone: deleting, and dating a batch.

**Fix.**

- Items and stories stay on the disk ([bug 10](bug-10-two-relays-one-wrong-clock.md), [bug 27](bug-27-a-clock-deletes-stories.md)), and running nodes follow clocks that are mended ([bug 14](bug-14-all-machines-sleep.md)).
- Clients have clocks too. A builder whose time began over 130 s after the last batch proposes only once it holds an item that is alive by that time. After a true outage
  the first item starts the chain; under a false date none fits, and relays refuse them with a time to retry. The wait ends after 10 minutes, so that stories still get their endings.
- A relay whose clock is behind the last batch accepts nothing, since no batch could include it.

**Tests.** `TestTheChainTakesNoFarDateThatNoClientBearsOut`, `TestAnExpiredItemBearsNoDateOut` (the first version took any item in the pool for a live one), `TestTheFirstItemStartsTheChainAfterALongOutage`, `TestNoClockTakesAnItemOffTheDisk`.
In the first reproduction, on real processes, all 486 accepted items are now included, and no batch has a false date. It still fails the audit, for what happens while the false time lasts: items are late, and a builder announces items that it then drops.
`TestClocksThatAreAllAnHourAheadLoseNoItem` simulates it. That says nothing of dates, since the simulator's chain judges them by the true time.

**Cost.** After every builder has been down for over 130 s, an idle network makes no empty block, and so no change to its roster, for up to 10 minutes. Its rounds fail meanwhile and grow longer, so the first item may wait for the next.

**Still open.** A false date is still taken if it is under 130 s ahead, or lasts 10 minutes, or one client shares it. The items that it passes are then finally
expired, and the chain waits for it. `TestTheChainGoesOnPastAFalseDate` is expected to fail.

While all clocks are behind, or less than 130 s ahead, relays also reject valid items for their expiry.

A way back was designed, and not built. A batch at time T makes "never included" final for every expiry up to T, and the ledger forgets the items that expired by then. To go
back safely, a leap would have to close only the 130 s after the last batch; the batch that goes back would have to bar the next 130 s, as a loss does; and every later head would have to bar
the false era's own expiries when the true time reaches them. Heads' times would no longer rise, on which checkpoints, the search for forks, pruning and a builder's recovery all rest.
