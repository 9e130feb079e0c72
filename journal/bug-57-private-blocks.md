# Bug 57: one relay cost every block a round

**Found by** the review at 2efa78f.

**How it showed.** In `scenarios/private-blocks.toml`, on real processes, a relay gives each builder its own version of large segments. Blocks came every 9.4 s, where the interval is 4.

**Cause.** The builders knew the relay for an equivocator after one block, and still gave it 16,384 items in each. That is what voters can fetch in a whole round, so the first, which is the shortest, always failed.

**Fix.** Known equivocators share 2,048 items of a block, which is two of the largest segments. Blocks in that scenario now come every 4 s, after a first of 5 s (one run each).

**Test.** `TestABlockHasLittleThatItsVotersMayLack`.

**Cost.** Honest relays that have made rivals, as two processes with one key may, share those 2,048 items with the hostile ones.

**What is left.** Each hostile relay can still cost rounds until a block shows it up, and again at a builder that has restarted. We did not build voters' fetching from each other, and have not run this at full size.

**Attacked.** Its test fails with the old share. Many fresh equivocators were not tried.
