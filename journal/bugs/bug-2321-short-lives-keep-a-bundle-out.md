# Bug 2321: short lives kept a large bundle out

**Found by** an independent test of the fix for [bug 2124](bug-2124-a-large-bundle-never-fits.md), on real processes. It is what was left of that bug.

**How it showed.** Blocks held 1,050 items, and small items lived 4 s. A `replicated` bundle of 1,000 with the default life was left out by 84 and 107 honest blocks, and expired.

**Cause.** What would expire before the next block shares a block with what is owed. Among those the smaller go first, so the bundle never fitted.

**Fix.** An owed segment goes before all others if it needs over half of a block, and is larger than the whole last block (`precedence.crowdedOut`). The block after it is then shared as usual.

**Not chosen.** Putting first all that two blocks have owed. A flood's backlog is always that old, so it would keep out other relays' short lives and owed items.

**Cost.** Small items may wait for one more block behind such a bundle, and one with no time for that expires. Nothing changes where a block holds two of the largest segments.

**Limit.** The rule does nothing while every block is as large as the bundle. A block holds at least 5 s of the rating, so that takes a chain which is at its limit.

**Tests.** `TestShortLivesKeepALargeSegmentOutOnlyAfterABlockAsLarge`, and `test/cases/limits/a-large-bundle-never-fits --short`. In the case that first showed it, the bundle is now included, and none of 13,580 items expires.
