# Bug 465: one request for fates took 174 MB (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** The list was decoded before its length was checked. `[0,0,0,…]` has 640,000 entries in the 1.3 MB that a request may have. One such request allocated 174 MB and took 0.3 s, and a relay reads 25 at once.

**Fix.** The list is decoded into an array of 1,001 entries, and the rest are passed over.

**Test.** `TestAListOfEmptyQuestionsTakesLittleMoreMemoryThanItsBytes` failed without the fix.
