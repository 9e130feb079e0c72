# Bug 1241: a slow check was thrown away, and spent the budget (fixed)

**Found by** [an independent test](../reviews/review-of-budgets-and-leaves.md) of [the budget for a minority's turns](../a-budget-for-turns.md).

**How it showed.** Forty real engines in virtual time, with blocks 10 s apart and round trips of 100 ms. Each builder's prover takes 11 s to check a block's proof. One run each:

| | the next block took |
| --- | --- |
| with no budget, as before it | 117 s |
| with the budget | 225 s |
| with this fix | 32 s |

**Cause.** The round's limit was meant to cut no computation short. But after the check of the proof, a voter reads its own pool, and that read failed once the time was up. So the voter did all the work and then prevoted for nothing.
A few such rounds spent the slack, and no later round had time for a check until a third of the turns had passed.
The engine's tests could not show it, since their pool ignored the deadline that a node's pool obeys.

**Fix.** The read of the builder's own pool has no deadline. Waits for other builders and for the block's date keep theirs, so a hostile proposer gains no time. A block's age is judged by its arrival, as before.

**Test.** `TestABlockIsNotRefusedBecauseItsVotersOwnProversAreSlow` failed before. The tests' pool now obeys a deadline.
