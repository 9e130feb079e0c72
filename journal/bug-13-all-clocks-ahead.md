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

**Attacked.** Someone who did not write it found that the fix had caused a wrong answer. A restarted builder recalls what it has sealed by its last batch's date. After a false one it recalled nothing,
and the items that relays now keep were sealed twice. A builder whose time is behind its own last batch now seals nothing for up to 120 s, by which time those items are dead.
`TestAFalselyDatedBatchMakesARestartedBuilderSealNothingTwice`.

They also simulated 12 relays and 4 builders whose wall clocks all jump while they run, by 2 s, 20 s and an hour ahead, and 20 s and an hour behind. Jumps of 1, 2.9 and 3.4 s passed the audit.
Those of 3.9 and 8 s were followed, and failed it: builders were briefly not ready, items were late, and in the longer ones the simulator's chain, which takes no false date, stood for 12.5 s. The audit found nothing else.

**Still open.** A false date is still taken if it is under 130 s ahead, or lasts 10 minutes, or one client shares it. Since the fix of [bug 14](bug-14-all-machines-sleep.md) that needs no restart, but only a jump that lasts over 3 s.
The items that it passes are then finally expired, and the chain waits for it. `TestTheChainGoesOnPastAFalseDate` is expected to fail, in both ways.

While all clocks are behind, or less than 130 s ahead, relays also reject valid items for their expiry. And these follow from the code, but were not run:

- Only proposers hold back, so one hostile builder can have a false date taken while all clocks share it.
- A relay that has not seen the false batch, and finds it over 10 minutes ahead, doesn't believe it, and accepts items that the chain can't include.
- A builder that lost its disk takes a falsely dated batch for one that was sealed after its start, and so may vote again at the next height.
- A story with a far expiry keeps all later ones in memory and on the disk until then.

## A way back, which is not built

A batch at time T makes "never included" final for every expiry up to T, and the ledger forgets the items that expired by then. Say that the last true batch is at A, and the false ones run from F to G. To go back safely:

1. A leap must close only the 130 s after A, since no item that a right clock accepted expires later. Today it closes everything up to F, and a client that holds that head may conclude so by itself.
2. The batch that goes back must bar every expiry up to A + 130 s, as a loss does. So any way back costs about two minutes, and an error that is shorter is best waited out, as now.
3. When the true time reaches F, the expiries from F to G + 130 s must be barred too: such items may have been included, or called `expired`. So the chain takes no item for as long again as the false time lasted, and 130 s more.
4. Builders must agree that the clocks were wrong then, and not now. That wants a request that a quorum of operators signs, like a change to the roster.

Heads' times would then no longer rise. These rest on that, and each would need a second number in the head that does: the ledger's `measure` and `Apply`; `Head.Closes` and the search of
censuses by expiry; checkpoints and the trusting period; witnesses' marks; how far back a builder fetches, and what it and relays prune; the proof that a batch was sealed after a builder's start; and the same in conformance.
A mistake in any of them includes an item twice or hides a fork, where the bug as it stands only stops the chain. So it was left for a change of its own, with the fork tests and the outside check run on it.
