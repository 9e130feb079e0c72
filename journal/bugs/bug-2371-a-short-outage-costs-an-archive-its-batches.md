# Bug 2371: a short outage costs a returning archive its batches (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** An archive returned 12 s before its upstream began to prune, which a proxy played. Its connections were reset for 0.6 s, and 32 batches were gone for good. It is the rest of bug 2355.

**Cause.** `insist` in `mirror/rescue.go` spends its three tries in 200 ms. `rescue` takes the failure for pruning, and each failed probe of its binary search drops half of what is left.

**Left to try.** Let the search pass a height only if no upstream keeps it. On any other failure, pause and start again from the oldest.

**Test.** `TestAShortOutageCostsAFollowerNoBatchThatIsAboutToBePruned` is expected to fail.
