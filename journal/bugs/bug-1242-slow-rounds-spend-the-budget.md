# Bug 1242: slow honest rounds spent the budget for turns (fixed)

**Found by** [an independent test](../reviews/review-of-budgets-and-leaves.md) of [the budget for a minority's turns](../a-budget-for-turns.md).

**How it showed.** Forty real engines in virtual time, with blocks 10 s apart and round trips of 100 ms. A wrapper plays the slowness. "No budget" takes the quorum as far, which is the old rule. One run each:

| the next block took | no budget | the budget | with the stretch | with the whole fix |
| --- | --- | --- | --- | --- |
| each voter waits 11 s for every proposal's segments | 50 s | 120 s | 28 s | 28 s |
| each proposer needs 9.5 s, where genesis allows 3 | 82 s | 122 s | 14 s* | 23 s |
| proposers need 5 s, and then fetches 11 s | 43 s | not run | 31 s | 30 s |
| fetches take 18 s | 126 s* | not run | 26 s* | not run |
| proposers need 15 s | 190 s* | not run | 19 s* | not run |
| each proposer needs 5 s after it has dated its block | 96 s | not run | 114 s | 82 s |

\* Timed from a block that had itself been slow to check, so up to 10 s of the interval are left out.

It was never seen on real processes, where 13 builders were the most that were tried. The fix has not run on them either.

**Cause.** To a voter, these look just like hostile proposers. The slack is about 17 s. Rounds that were each one step longer than the last spent it, and the next round that was long enough came after a third of the turns.

**Fix.** The slack pays for one long round, so that round comes at once. Hostile builders could use all of the slack before, so the longest halt stays at 107 s.

1. **The stretch.** After a failed round that adds a step, voters wait for segments as long as the budget allows. They wait that long for the proposal only if a proposal has been late, since a silent proposer takes all of that wait. A quick block is no later for it.
2. **The lead still grows by steps,** since voters allow no more, and each second of it delays the block. So a slow draft needs many rounds, which must be cheap. A stretched round with no block now has the shortest wait for precommits, and the lead may use all the time that the stretch has for it.

Nothing changes where the budget can pay for every step, as with 13 builders and blocks 10 s apart.

**Options that lost, on paper.** An earlier version of this page said that no schedule could help. It assumed that no step is left out.

- **A builder's own time to fetch,** or the word of over a third about theirs. A hostile proposer chooses that time for every voter.
- **A builder's own time to make a proposal.** That can't be forged, but a builder that has had no turn would need a trial fold, and it says nothing of fetches.
- **Stretching only when the next step can't be afforded.** The steps until then cost 4 s of the slack, so fetches of 16 to 19 s would still wait.

**What is left.** Fetches of over 19 s and proposals of over 17 s wait for a third of the turns, and drafts of over about 6 s may. With no budget those outlasted a default life too, by arithmetic.
One stalling proposer can take the long round: see [bug 1310](bug-1310-a-stall-takes-the-stretched-round.md). The simulator does not model the stretch.

**Tests.** `TestSlowHonestRoundsDoNotWaitForAThirdOfTheTurns` holds four of the rows to their times with no budget. `TestStretchedTurnsDoNotOutlastADefaultLife` has 7 hostile builders of 22 use the longer wait for proposals, and an item waits 107 s.
`TestTheBudgetCostsNoRoundsWhileEveryProposalIsSlowToFetch` is arithmetic on the real budget. It now covers up to 42 builders, and every fetch that was within a default life with no budget.
