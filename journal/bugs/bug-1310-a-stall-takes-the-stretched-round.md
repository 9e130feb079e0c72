# Bug 1310: one stalling proposer takes the round that a slow network needs (open)

**Found by** reading the fix of [bug 1242](bug-1242-slow-rounds-spend-the-budget.md). It is arithmetic, and has not been run.

**How it shows.** There are 40 builders on a quick network, blocks are 10 s apart, and every proposal takes over 6 s to fetch. The first round fails, and the second is stretched.
If that round's proposer keeps its segments back, it uses up the slack. The block then waits for a third of the turns, which takes about 120 s, so items can expire.
With no budget that proposer cost one round. With the budget and no stretch it cost one round too, if the fetch took under 10 s.

**Cause.** The slack is about 17 s, and a voter can't tell who deserves it. It takes both a network that is slow in nearly every round, and a faulty builder in that one turn.
Slow proposers are hurt less than slow fetches, by arithmetic: a round with no block is shorter than the least length, so the slack comes back.

**Left to try.** A voter could keep the segments that it fetched in a failed round, so that short rounds add up.

**Test.** `TestOneStallingProposerCostsASlowNetworkOneRound` is arithmetic on the real budget, and is expected to fail.

**[The budget for a streak of turns](../a-streak-of-turns.md) does not end it.** A cap on one round's share of the slack would leave time for a second stretched round. But half of the slack is too little for the fetches of 11 s that the stretch is for.
