# Bug 57: one relay cost every block a round (open in part)

**Found by** the review at 2efa78f.

**How it showed.** In `scenarios/private-blocks.toml`, on real processes, a relay gives each builder its own version of large segments. Blocks came every 9.4 s, where the interval is 4.

**Cause.** The builders knew the relay for an equivocator after one block, and still gave it 16,384 items in each. That is what voters can fetch in a whole round, so the first, which is the shortest, always failed.

**Fix.** Known equivocators share 2,048 items of a block, which is two of the largest segments. Blocks in that scenario now come every 4 s, after a first of 5 s (one run each).

**Test.** `TestABlockHasLittleThatItsVotersMayLack`.

**Cost.** Honest relays that have made rivals, as two processes with one key may, share those 2,048 items with the hostile ones.

**Until a block showed them up** they cost round after round, since only a finalized block did. Now a voter that holds another version of a proposal's segment asks for the proposal's digests, beside its bodies (`validator/rivals.go`).
They are small, and under the proposal's proof they are evidence. So the next proposer already knows, and no proposer can have an honest relay blamed. That costs one more call, only where there are rivals.
`TestAProposalThatCannotBeFetchedShowsUpTheRelaysThatMadeRivalsAndNoOthers` has both. In `TestRivalsThatNoBlockHasShownUpCostTheChainLittle`, which failed before, 160 such relays now cost one round by calculation.
On real processes the scenario passed with three hostile relays, before and after, on busy cores. So that run is too small to show the gain.

**Still open.** Each hostile relay can still cost a round, once, and again at a builder that has restarted. By calculation, 50 fresh ones in each round cost more than the 20 ticks that are allowed: `TestRivalsFromFreshRelaysInEachRoundCostTheChainLittle` is expected to fail.
We have not run this at full size.

**Attacked.** Its test fails with the old share. Many fresh equivocators were not tried.

**Attacked** by a tester who did not write it. The scenario passed on real processes, with 21 batches in about 85 s and no honest relay's item expired. Reading found no way for a proposer to have an honest relay blamed. Many fresh equivocators were not tried.

**Tried, and not kept.** Proposers fell back to `sureItems` sooner. These are the seconds lost by the marked test's calculation, on the real choice of segments:

| fresh relays in each round | 25 | 50 | 80 |
| --- | --- | --- | --- |
| as it is | 3.6 | 16.8 | 9.2 |
| after two unavailable proposals | 3.6 | 9.2 | 9.2 |
| after one | 3.6 | 3.6 | 3.6 |

Both meet the bound of 10 s. But one or two hostile proposers, with no relay's help, then cut the next honest block to 16,384 items: in `TestABlockHasLittleThatItsVotersMayLack` a busy honest relay got 6,144 items in, of 65,536.
They can do that at every such turn, while each hostile relay costs a round only once. So it would trade a short halt for confirmed items that miss their blocks.
