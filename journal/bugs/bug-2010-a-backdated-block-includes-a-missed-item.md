# Bug 2010: a backdated block could include an item that had `missed` (closed)

**Found by** reading, in [an independent test of `missed`](../reviews/review-of-missed.md), and confirmed against the ledger's and the voters' rules. It was not played on real processes.

**How it showed.** After an outage of the builders' machines, with every clock right, a node said `missed` of an item, and the next block included it.
It takes a hostile proposer that has kept the item back, as a hostile relay lets it. A payer of that order whose record lacked the item would then send the next one, and pay twice.

**Cause.** `missed` needed only a final batch that was dated after the expiry. But while the cleared time is behind, dates need not rise, and voters take a block that is two ticks old.

**Fix.** The batch must be dated over 30 s after the expiry, which is `leastFall`: more than two timely dates can differ by. After such an outage an order may wait that much longer.

**Test.** `TestNoTimelyBlockIncludesAnItemThatHasMissedItsBatches`.
