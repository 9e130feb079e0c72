# Bug 42: a batch could be dated 5 s back

**How it showed.** Twelve hostile builders let their turns pass, and the thirteenth proposed a batch that said 75.7 s at 80.7 s. Promise 1 allows 1 s.

**Cause.** Voters allowed a block to be a tick older for each round that had failed, so that a slow network would not halt the chain.

**Fix.** They allow two ticks in every round. The slack has moved to the proposer, which can't abuse it: in a longer round it dates its block further ahead, and holds it until a tick before its time.
On real processes the lab now sees when each of the chain's batches is sealed, so the audit checks its time from below too.

**Tests.** `TestTimeliness`, `TestABlockThatIsDatedAheadIsHeldUntilATickBeforeItsTime`. The first case passes, also with its hostile seats picked for the new order of turns.

**Cost.** While a proposal needs over three ticks to reach a quorum, no block is made; before, enough rounds would have let one through, with a false date.
After k lost rounds whose proposers were not down, a proposer that is quick waits k half-seconds, less a tick. The first form of this fix halted a starved chain: see [bug 30](bug-30-starved-proposers.md).
