# Bug 2124: a large bundle never fitted in a block

**Found by** an independent test of the system's limits, on real processes.

**How it showed.** A network began at a rating of 7, so its blocks hold 1,050 items, and was raised. A bundle of 1,000 was `replicated`. Then 107 honest blocks left it out, and it expired.

**Cause.** A full block is shared max-min among the relays, with no regard to age. So each block's new small segments went first, and the large one no longer fitted.

**Fix.** What the last block owed shares a block first, with any segment that would expire before the next (`precedence`). A segment that has expired by the block's earliest date takes no room.

**Cost.** The small segments wait for the next block, which follows at once. What a flood has left over goes first too, so other items may then need their second block.

**Tests.** `TestALargeSegmentThatTheLastBlockOwedGoesFirst` and `TestASegmentThatWillHaveExpiredTakesNoRoom`. `test/cases/limits/a-large-bundle-never-fits` raises the rating to today's highest, which is 210. It passes, and without the fix the bundle expires after 16 blocks.
