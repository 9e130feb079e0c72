# Bug 974: `after` was refused once a block had the earlier item (closed)

**Found by** an independent check of a record of clients' requests, on real processes.

**How it showed.** Within 130 s of a restart, a relay told an item as `replicated`, and refused the next, saying that it did not carry the first. That was 21 of 2,224 pairs in shards.

**Cause.** `Tell` stopped calling the item undecided when a batch that was not yet final took it, and gave no story at all. The API took any error for absence.

**Fix.** Such an item stays undecided and replicated, as in its receipt. Where a relay can't tell, the refusal now says so. The rerun had no refusal in 742 pairs; the same script had had 4 in 1,016.

**Cost.** None.

**Test.** `TestAnUndecidedItemIsStillFollowedOnceABlockTakesIt` failed before.
