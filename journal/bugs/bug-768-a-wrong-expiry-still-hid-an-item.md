# Bug 768: a wrong expiry still hid an item of a lost batch (closed)

**Found by** an independent test of the fix of [bug 616](bug-616-a-wrong-expiry-hides-a-lost-item.md), which played that bug's first case again on real processes.

**How it showed.** As before the fix: 3 answers `never` and 7 `unseen` of included items, for an expiry that was 70 s too late.

**Cause.** The fix read all the tags only if the stated expiry was later than any that a lost batch could have. Any other still set how far down the notices were read, so the search stopped above the item's batch.
After a loss such expiries span two minutes. The fix's test stated only later ones.

**Fix.** The depth is the same for every question, which deletes a case.

**Cost.** While a batch is lost, a search with a true expiry reads all of those notices too.

**Test.** `TestAnExpiryThatOnlyALaterLostBatchCouldHaveHidesNoItem`. On real processes, the first case then gave no false fate in 17,919.
