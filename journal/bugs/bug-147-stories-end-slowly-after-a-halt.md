# Bug 147: after a halt, stories end slowly

**Found by** a tester of the core.

**How it showed.** The chain stood for 65 s while one relay took 150 items a second, which expired. The last of its 10,000 stories ended 83 s and 91 s after the chain went on, where 25 s is promised.

**Cause.** A relay makes one inquiry a tick, of 64 items, and a verdict spoke only for those. By reading, searches after a restart are as slow, and took stories in the disk's order, whichever a client waited for.

**Fix.** A leaf of a census speaks for a range of IDs, so a verdict now ends every story in the leaves that it opens. No format changes. A search takes first the stories that clients have asked for.

**Tests.** `TestTheDoubtsThatAHaltLeavesEndTogether` and `TestAnInheritedStoryThatAClientAsksForIsSearchedForFirst` fail without it.

**Cost.** None that we know of.

**Attacked** by a tester who did not write it, by reading, which found no story that a leaf could end wrongly. The first case was not played again. What is still open showed on real processes: 37 s after 15 minutes with no witnesses, about half of a sample of stories were not final.

## One link was the limit

A leaf has 32 items and takes about 1.7 KB, and a builder sends a relay 32 KB of answers in a tick. So if the network had included some 50,000 items that expired in the halt, thousands of stories still took over 25 s.
A relay also opened only one census a tick, and after a restart searched for only 64 stories a tick.

**Fix.** A relay with a backlog sends *extra* inquiries and searches through its other peers, which pass them to their own builders. No allowance has grown. Extra ones get only what nobody else is using: see `follower/backlog.go`.

**Tests.** `TestARelayWithPeersEndsTheDoubtsOfAHaltInTimeInABusyNetwork`, `TestDoubtsInManyCensusesEndSeveralInATick` and `TestARelayThatRestartsInAHaltSearchesThroughAllItsPeers` fail without it. `TestOneRelaysBacklogHoldsUpNoneOfItsPeers` has the other side.
The first case was played again on real processes: 5 s after the chain went on, all of a sample of 11,247 stories were final. A halt in a busy network was not played on them. Nor was a restart in a halt in which builders can deny: with two of four down, the relay says 503 until the chain goes on, as it did before.

**Cost.** A flag in an Inquiry. While it has a backlog, a relay checks an answer from each peer in a tick, and may have a place at a builder's disk through each.

**What that left.** A relay with one link, or whose peers all have backlogs too, was as slow as before.

**Attacked** by a tester who did not write it. On real processes two relays took 6,355 items in a halt; one restarted as the chain went on, with a builder still down and a peer paused. Within 6 s all of a sample of the stories past their expiries were final, and in the end every story agreed with a builder. The network was not otherwise busy.

## Fates end what verdicts are slow to

**Fix.** A relay asks for [the fates of overdue stories](bug-124-recounts-hold-up-searches.md#no-story-waits-for-a-recount), 1,000 at a time. An inherited story that is in no batch then goes into a sift.

**Tests.** `TestARelayWithOneLinkThatRestartsInAHaltTellsItsStoriesInTime` now passes. `TestARelayWithOneLinkEndsTheStoriesOfAHaltInTimeHoweverLargeTheirCensus` has the same 10,000 stories and 25 s as the follower's test that it replaces, and no verdict at all.

**Cost.** Those questions share the builders' budget with clients'. A relay whose verdicts keep pace asks none. A halt at full size was not played.

**The budget went unused.** With one link and no verdicts, a restarted relay on the stage ended 42,488 of 160,000 stories in 25 s. A trace showed two causes.
Sifts of stories whose expiries had closed held the line, and ended none. And the relay took the endings that fates had brought as a sign that verdicts kept pace, so it stopped asking.
With both mended it ends 129,488, and the test below demands three quarters of the budget.

**Still open.** That budget is 6,000 items a second for the whole network, which is 150,000 in 25 s. `TestAGatewayWithOneLinkEndsTheStoriesOfAHaltInTime` is expected to fail. More would be speed work at every builder.
Or denials by a third of the builders could stand in for openings, at a bit for each item. But `expired` would then rest on their word, where it has a proof.
