# Bug 1242: slow fetches spend the budget for turns (open)

**Found by** [an independent test](../reviews/review-of-budgets-and-leaves.md) of [the budget for a minority's turns](../a-budget-for-turns.md).

**How it shows.** Forty real engines in virtual time, with blocks 10 s apart and round trips of 100 ms. A wrapper has each voter wait 11 s for every proposal's segments. The next block took 120 s, and 50 s with no budget, in one run each.
So items with 60 s to live can expire that did not before the budget.

**Cause.** To a voter this is just what a hostile proposer does. The first rounds spend the slack, and the next round that is long enough comes after a third of the turns.

**How likely it is.** The round trip must stay under 1 s while, round after round, over a third of the builders need over 10 s for a fetch. The wrapper is harsher than a thin line: there the mesh brings the segments meanwhile, and a proposer that has seen a fetch fail proposes older ones.
It takes many builders, since few leave ample slack. It has not been seen on real processes, where 13 builders were the most that were tried.

**Left to try.** A voter drops what it has fetched when the round ends. If it let the fetch go on, and kept the segments, the next proposal would need only the difference.

**Test.** `TestTheBudgetCostsNoRoundsWhileEveryProposalIsSlowToFetch` is arithmetic on the real budget, and is expected to fail.
