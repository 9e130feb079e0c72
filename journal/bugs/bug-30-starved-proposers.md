# Bug 30: a proposer that was short of cores threw its drafts away

**Found by** the review at 2efa78f.

**How it showed.** Four builders on one core with eleven busy loops, and a backlog of 260,000 items: drafts were done 1 to 2 s after their time and dropped, and the first block came about 50 s after the halt had ended.

**Cause.** A block was dated by an idle core's price, in every round. Longer rounds gave a slow proposer more time, but no later date, so it could be late for ever.

**Fix.** It dates its block later by half of what failed rounds have added to the timeout, or by two ticks for each of its own drafts that was late at this height. It holds a block that is early.
It sends the block's hash to the voters at once, since CometBFT gossips nothing while the proposer vets its own block. No block is made smaller.

**Test.** `TestSlowProposersGetTimelyBlocksThrough`. In the first case the whole backlog is now in one block, about 22 s after the halt, and nothing expires (one run).
In a second run, on cores that other work shared, the relays refused a third of the load, the backlog was in a block after about 16 s, and 1,565 items expired; we did not trace those.

**What failed.** With the whole of the added time as the lead, and bug 42's fix, that case made no block for 150 s and every item expired. Holding the block used up all that a longer round gave,
and voters heard of it only after its proposer's vetting, when it was too old. Two of the test's cases are for that.

**Cost.** One small message to each builder for each proposal, and the wait that [bug 42](bug-42-backdated-batches.md) records.

**Not shown.** The halt of 35 s at full size, under attack, needs many machines, and was not run again. It may have been this bug or bug 22. The audit would now fail it.

**Attacked.** The first case was run again: the whole backlog was in one block about 25 s after the halt, and nothing expired.
The 1,565 seem to be the load generator's. That run's blocks had items until 180 s, though its load was to end at 100 s, and expiries go by the schedule, so the last items came with next to no life left. Its audit found none that was owed a block. We did not trace them one by one.

The opposite error could still halt the chain. A builder that was starved expects its folds to take up to 16 times their price, and a block was held for no longer than its lead. So one that was done over two ticks early was refused in every round.
An early block is now always held: `TestProposersThatAreQuickerThanTheyThinkGetTimelyBlocksThrough`. We saw that only in the test.
