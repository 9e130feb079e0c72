# Bug 940: an urgent item could wait for a segment that was held back for order (closed)

**Found by** a developer, by reading, while trying a fix for [bug 535](bug-535-a-logged-item-is-overtaken.md). It was shown only in a unit test.

**How it showed.** A proposal's proofs don't reach a relay's first segment, so the proposer holds back the second to keep their order. The third has an item that expires before the next block, and links to the second. It was left out too.

**Cause.** `leftOut` spared the urgent segment, and not those that it may link to.

**Fix.** It holds back no segment that comes before an urgent one of the same origin.

**Cost.** The second segment then overtakes the first, which is only logged.

**Test.** `TestNoSegmentIsHeldBackThatAnUrgentOneMayWaitFor`.
