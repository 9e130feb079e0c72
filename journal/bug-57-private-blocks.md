# Bug 57: one relay cost every block a round (open in part)

**Found by** the review at 2efa78f.

**How it showed.** In `scenarios/private-blocks.toml`, on real processes, a relay gives each builder its own version of large segments. Blocks came every 9.4 s, where the interval is 4.

**Cause.** The builders knew the relay for an equivocator after one block, and still gave it 16,384 items in each. That is what voters can fetch in a whole round, so the first, which is the shortest, always failed.

**Fix.** Known equivocators share 2,048 items of a block, which is two of the largest segments. Blocks in that scenario now come every 4 s, after a first of 5 s (one run each).

**Test.** `TestABlockHasLittleThatItsVotersMayLack`.

**Cost.** Honest relays that have made rivals, as two processes with one key may, share those 2,048 items with the hostile ones.

**Still open.** Each hostile relay can still cost rounds until a block shows it up, and again at a builder that has restarted. We did not build voters' fetching from each other, and have not run this at full size.
By calculation, relays that nobody has yet shown up, and that have a block's worth of rivals, cost more than the 20 ticks that are allowed: `TestRivalsThatNoBlockHasShownUpCostTheChainLittle` is expected to fail.

**Attacked.** Its test fails with the old share. Many fresh equivocators were not tried.

**Left to try.** A voter that holds another version of a proposal's segment has proof against its origin. It could pass that on at once, so that the next proposer need not wait for a block.
