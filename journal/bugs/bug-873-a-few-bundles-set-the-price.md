# Bug 873: with small bundles, the fee market refused some of the best-paying quarter (closed)

**Found by** an independent check of clients' records, on real processes.

**How it showed.** At 1.9 times the rating, in bundles of 20, 11 to 14% of that quarter were refused.

**Cause.** The price came from the last 128 accepted items, which were seven bundles. Each had outbid the last, so the price climbed until credit went unused.

**Fix.** It comes from the last 128 submissions.

**Cost.** With bundles, the price follows a change in fees more slowly.

**Test.** `TestAFewDearBundlesDoNotMakeUpThePrice`.
