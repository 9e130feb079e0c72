# Bug 431: the busiest gateway says `pool_full` within the rating (open)

**Found** by [one simulated run](../../docs/results/simulated-large-2.json) of all of `large.toml`, at 4a24e9b. It kept the five promises, but refused 1.85% of valid items, where the bound is 0.1%.

**How it shows.** From 24 to 28 s and from 48 to 49 s, the busiest relay refused 63,000 items as `pool_full`. A shard may hold only twice its equal part of the pool (`Genesis.ShardPoolLimit`), and that relay alone brings 11% of the load.

**The cause is not confirmed.** [The first 30 s](../../docs/results/simulated-large-heat-1.json) had no such refusal at an earlier commit. The suspect is 26bbe15, which came in between: it deals a large batch's pieces more slowly, so items stay pending for longer.

**Left to try.** The same run without that commit. Three or four parts for a shard, which costs relays memory.

**Test.** None yet.
