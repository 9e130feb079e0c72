# Bug 710: with no chain, a twin's item can miss the builders that had its rival (partly fixed)

**Found by** a developer, while fixing [bug 604](bug-604-a-rival-in-no-notice.md). It was shown on the stage.

**How it shows.** Two builders of four get one twin's segment, and the other two get the rival. Each twin's item is `replicated`, and is sealed by two builders. The others never cover it, against promise 3.

**Cause.** A relay stops asking about a segment once it is replicated, so it never hears of the rival. Nor does it act on the word of a third of the builders or fewer. With a chain, builders give each other such segments as orphans. With none they take no bequests.

**What was weighed.** The relay could ask until every builder has answered, and salvage on any one's word. One dead builder would then have every relay ask about all its segments, and one hostile builder could have every item sent again and again.
Orphans with no chain would do, and are not built.

**Expected failure:** `TestWithNoChainATwinsReplicatedItemReachesEveryBuilder`.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The objections to asking every builder are sound. But the page names a fix that would do, and none was attempted. The bug is open for want of work.

## The fix

Builders with no chain now keep orphans, give them to each other, and seal each once its name is free. That alone did not mend the first case, in which no builder ever saw both versions.
So they also list their live segments to each other, about 1,024 at a time, and send one to any builder that has a rival. They hear [appeals](bug-118-builders-that-decline.md) too.

**Tests.** The same test now demands that every builder covers both twins' items within 30 ticks, and seals each once. `TestWithNoChainARelayThatGetsNoPlaceReachesEveryBuilder` has the appeal.

**Cost.** A call between each two builders in 4 ticks, of up to about 50 KB. Orphans pay no credit, and a seal takes up to 2,048 of their items, or one full segment.
Appeals after 6.5 ticks took the p99 wait of `builders-fall-behind-under-attack` from about 14 ticks to 19, on four simulated seeds. So with no chain they wait for 22.5, and a builder that is short of time makes and takes no calls.

**Still open.** A rival is looked for only once its row is 8 ticks old, and later in a large pool. So the item misses its six ticks, which is now the test's mark, and a short-lived one can expire first.
