# Bug 431: the busiest gateway says `pool_full` within the rating (fixed)

**Found** by [one simulated run](../results/simulated-large-2.json) of all of `large.toml`, at 4a24e9b. It kept the five promises, but refused 1.85% of valid items, where the bound is 0.1%.

**How it shows.** From 24 to 28 s and from 48 to 49 s, the busiest relay refused 63,000 items as `pool_full`. A shard could hold only twice its equal part of the pool (`Genesis.ShardPoolLimit`), and that relay alone brings 11% of the load.

**The cause.** A shard may accept four equal parts of the rating, but its pool had two parts of the whole. At this rating the whole is 20 s of load, so the limit was 250,000 items.
That is 15 s of the busiest shard's 17,000 a second, and 15 s are pending just before a notice comes. The runs that refused none peaked at 1.48 million pending in all at that time, and this one at 1.55 million.
So slower pieces (26bbe15) may have tipped it, but any late block would have. That commit was not tried alone.

**The fix.** By default a shard may also hold 20 s of all that it may accept: 500,000 items here, or about 150 MB of bodies. Up to a rating of 31,250 the limit is what it was.
[The full run](../results/simulated-large-3.json) now passes, with no `pool_full`.

**Test.** `TestAShardsPoolHoldsTwoBlocksOfAllThatItMayAccept`, in `genesis`.
