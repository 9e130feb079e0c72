# Bug 710: with no chain, a twin's item can miss the builders that had its rival (open)

**Found by** a developer, while fixing [bug 604](bug-604-a-rival-in-no-notice.md). It was shown on the stage.

**How it shows.** Two builders of four get one twin's segment, and the other two get the rival. Each twin's item is `replicated`, and is sealed by two builders. The others never cover it, against promise 3.

**Cause.** A relay stops asking about a segment once it is replicated, so it never hears of the rival. Nor does it act on the word of a third of the builders or fewer. With a chain, builders give each other such segments as orphans. With none they take no bequests.

**What was weighed.** The relay could ask until every builder has answered, and salvage on any one's word. One dead builder would then have every relay ask about all its segments, and one hostile builder could have every item sent again and again.
Orphans with no chain would do, and are not built.

**Expected failure:** `TestWithNoChainATwinsReplicatedItemReachesEveryBuilder`.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The objections to asking every builder are sound. But the page names a fix that would do, and none was attempted. The bug is open for want of work.
