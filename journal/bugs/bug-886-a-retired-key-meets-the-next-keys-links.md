# Bug 886: a retired key's segment met the links of the seat's next key

**Found by** [an independent test of retired keys](../reviews/review-of-appeals-and-retired-keys.md), by reading. It was shown on the ledger and the proposer's rule, and not on real processes.

**How it showed.** After `retire --next`, the old relay is cut off and signs the same ticks as the new one. The new relay's B links to its A. Once a batch had the old key's segment of A's tick, voters passed a block with B and without A, against the promise of order.

**Cause.** A link names a cell, and any segment of that cell met it. The fix of [bug 648](bug-648-a-removed-relays-items-are-judged-again.md) lets two keys fill one seat's cells for a trusting period.

**Fix.** The ledger keeps the latest term that each cell has had. A key that was retired by a cell's tick meets no link of a later key. It still meets its own.

**Test.** `TestARetiredKeysSegmentMeetsNoLinkOfTheNextKey`.

**Cost.** It is a new rule for voters, within protocol 8. No block before a retirement is judged differently.

**Not changed.** A key that `replace` shuts out can do the same in the few ticks before its segments lapse, if the next block is late. Blocks that exist may rest on that rule.
