# How many shards, and how many inputs

**Problem.** In one mesh a relay takes in every body and eight proofs a tick: 8.3 MB/s at the rated load, and more relays add no capacity. Shards divide the bodies, and `fan_in` the proofs.
The target names 16 and 4. Are those the right numbers?

Each heat is `experiments/shards/run`: 4,000 relays and 20,000 items/s with Zipf 0.5, for 25 s, **simulated** on 128 machines of 8 cores, one seed, at commit 84f31772.
Waits are p99 / worst, in ticks. Bytes are the worst relay's, in MB/s.

| shards | fan-in | healthy: wait | in | out | a relay's cores | a builder's | a third killed: wait | refused | 12% hostile: wait | in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 4 | 3.24 / 5.29 | 1.97 | 2.95 | 0.122 | 1.58 | 3.30 / 4.92 | 0.39% | 3.42 / 5.61 | 3.15 |
| 16 | 4 | 3.22 / 4.55 | 1.63 | 2.46 | 0.114 | 1.60 | 3.29 / 4.58 | 0.23% | 3.36 / 5.01 | 2.55 |
| 28 | 4 | 3.24 / 4.41 | 1.51 | 2.11 | 0.112 | 1.61 | 3.35 / 4.51 | 0.07% | 3.39 / 4.77 | 2.48 |
| 16 | 5 | 3.11 / 4.44 | 1.88 | 2.78 | 0.127 | 1.40 | 3.19 / 4.40 | 0.11% | 3.28 / 5.53 | 2.81 |
| 16 | 6 | 3.07 / 5.00 | 2.19 | 3.03 | 0.139 | 1.27 | 3.10 / 4.93 | 0.04% | 3.27 / 5.30 | 3.13 |
| 16 | 8 | 3.16 / 4.88 | 2.82 | 3.70 | 0.160 | 1.20 | 3.09 / 4.99 | 0.02% | 3.34 / 5.21 | 3.75 |

One mesh of 4,000 does not fit these machines. At 1,000 relays and the same load, on real ones, it waited 2.30 / 4.29, took in 8.47 MB/s, and needed 0.349 of a core for each relay.

- **The number of shards hardly moves the wait.** A builder has about 100 feeds however they are divided, so an item is always as near to one.
- **Beyond 16 there is little left to save.** Four proofs a tick are 1.05 MB/s whatever they cover. Eight shards miss the bound of 1.9.
- **Each further input costs 0.27 MB/s and 0.012 core, and buys at most 0.1 tick.** Eight are no quicker than six, because their fold more often misses the half tick. What they do buy is fewer patches for builders.
- **Refusals after a third is killed** depend on the shape, and were over 0.1% in half of the heats. That was admission's problem, and [its next design](credit.md) refuses 0.001% at 16 and 4.

**Choice.** 16 and 4 stand: shards of about 250. Twenty-eight were as quick and a little cheaper, but refused 0.59% under attack where sixteen refused 0.09%, perhaps because a small shard has less credit to spare.

**What the race found.** Five of the six hostile heats failed, on about 120 items that were never included. Their relays had accepted them while honest and had then filled their own share of
each block with older rows, which went first. A share now goes to an origin's segments in the order that they came, and the heat of 16 and 4 passes. The full scenario, with its later attack and longer lifetimes, had passed.

**Not raced:** slow provers against these shapes, beyond [the published one](real-provers.md). The ways to share the rating are in [credit.md](credit.md).
