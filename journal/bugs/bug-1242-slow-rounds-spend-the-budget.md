# Bug 1242: slow honest rounds spend the budget for turns (open)

**Found by** [an independent test](../reviews/review-of-budgets-and-leaves.md) of [the budget for a minority's turns](../a-budget-for-turns.md).

**How it shows.** Forty real engines in virtual time, with blocks 10 s apart and round trips of 100 ms. A wrapper plays the slowness. One run each:

| the next block took | with no budget | with it |
| --- | --- | --- |
| each voter waits 11 s for every proposal's segments | 50 s | 120 s |
| each proposer needs 9.5 s, where genesis allows 3 | 82 s | 122 s |

So more items with 60 s to live expire than before the budget, and those with 110 s can too. The chain does go on, since nothing is limited after a third of the turns.

**Cause.** To a voter, both look just like hostile proposers. The first rounds spend the slack, and the next round that is long enough comes after a third of the turns.
No schedule of timeouts ends this: the rounds that such a network needs, and then the rest of a minority's turns, take over 110 s.

**How likely it is.** Nearly every round must be slow while the round trip stays under 1 s, and it takes many builders, since few leave ample slack. It has not been seen on real processes, where 13 builders were the most that were tried.
The first wrapper is harsher than a thin line: there the mesh brings the segments meanwhile, and a proposer that has seen a fetch fail proposes older ones.

**Left to try.** A voter drops what it has fetched when the round ends. If it kept that, the next proposal would need only the difference. And a builder knows how long its own folds take, which no hostile proposer can change. It could lift the budget while those outlast the first timeout.

**Test.** `TestTheBudgetCostsNoRoundsWhileEveryProposalIsSlowToFetch` is arithmetic on the real budget, and is expected to fail.
