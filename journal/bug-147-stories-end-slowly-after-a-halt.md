# Bug 147: after a halt, stories end slowly

**Found by** a tester of the core.

**How it showed.** The chain stood for 65 s while one relay took 150 items a second, which expired. The last of its 10,000 stories ended 83 s and 91 s after the chain went on, where 25 s is promised.

**Cause.** A relay makes one inquiry a tick, of 64 items, and a verdict spoke only for those. By reading, searches after a restart are as slow, and took stories in the disk's order, whichever a client waited for.

**Fix.** A leaf of a census speaks for a range of IDs, so a verdict now ends every story in the leaves that it opens. No format changes. A search takes first the stories that clients have asked for.

**Tests.** `TestTheDoubtsThatAHaltLeavesEndTogether` and `TestAnInheritedStoryThatAClientAsksForIsSearchedForFirst` fail without it.

**Cost.** None that we know of.

**Attacked** by a tester who did not write it, by reading, which found no story that a leaf could end wrongly. The first case was not played again. What is still open showed on real processes: 37 s after 15 minutes with no witnesses, about half of a sample of stories were not final.

**Still open.** A leaf has 32 items and takes about 1.7 KB, and a builder sends a relay 32 KB of answers in a tick. So if the network had included some 50,000 items that expired in the halt, thousands of stories still take over 25 s: `TestTheDoubtsThatAHaltLeavesEndInTimeInABusyNetwork`.
A relay also opens only one census a tick, so after a long time with blocks and no witnesses it needs a tick for each block. And a relay that restarts in a halt still answers for only 128 inherited stories a second.

**Left to try.** Denials by a third of the builders, which take a bit for each item, in place of openings; and several inquiries at once.
