# Bug 350: hostile rivals fill a builder's lists (fixed)

**Found by** [a review](../reviews/review-of-orphans-and-bundles.md).

**How it shows.** A block has little room for twins' segments that no quorum is known to hold, and the smallest get it. A builder learns who holds a segment by listing it, 2,048 at a time, again the smallest first.
Hostile relays can give each builder small rivals faster than it passes them on. Those stay at the head of every list. So an honest twin's larger segment is never listed nor proposed, though every builder has it, and its items can expire.

**Test.** `TestABacklogOfRivalsHidesNoSegmentThatEveryBuilderHas`, with one builder's lists alone. No whole network was played.

**Mend.** Each origin first gets an equal part of a list.
