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

## Again, with exports, and with one mesh

These heats are of 8ca9cc1, **simulated at a quarter of the size**: 1,000 relays, 10 builders and 5,000 items/s on 48 machines, with `--measured 3`, one run each.
So 2, 4 and 7 shards are as large as 8, 16 and 28 above. One mesh carries a quarter of the bodies that it would at full size.

| shards | fan-in | healthy: wait | in | out | a relay's cores | a builder's | a third killed: wait | refused | 12% hostile: wait | in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 2.25 / 2.78 | 3.90 | 5.48 | 0.183 | 0.46 | 2.33 / 4.89 | **0.60%** | 2.64 / 4.38 | 7.15 |
| 1 | 4 | 2.62 / 3.20 | 2.68 | 4.10 | 0.142 | 0.58 | 2.69 / 4.57 | **1.30%** | 2.82 / 4.08 | 4.98 |
| 2 | 4 | 2.53 / 2.88 | 1.92 | 2.83 | 0.121 | 0.95 | 2.54 / 3.69 | 0 | 2.61 / 3.07 | 4.00 |
| 4 | 4 | 2.55 / 2.95 | 1.58 | 2.16 | 0.112 | 0.96 | 2.56 / 3.70 | 0 | 2.60 / 3.06 | 3.18 |
| 7 | 4 | 2.53 / 2.90 | 1.48 | 1.92 | 0.111 | 0.97 | 2.56 / 3.75 | 0 | 2.60 / 3.01 | 2.46 |
| 4 | 5 | 2.55 / 2.96 | 1.85 | 2.60 | 0.126 | 0.93 | 2.55 / 3.71 | 0 | 2.61 / 3.08 | 2.86 |
| 4 | 6 | 2.55 / 2.97 | 2.16 | 2.82 | 0.139 | 0.93 | 2.55 / 3.72 | 0 | 2.60 / 2.99 | 3.15 |
| 4 | 8 | 2.53 / 2.95 | 2.91 | 3.50 | 0.166 | 0.92 | 2.54 / 3.70 | 0 | 2.59 / 3.00 | 3.88 |

- **With exports neither setting moves the wait.** An item no longer crosses its shard to reach builders, so a fifth input buys next to nothing. 16 and 4 stand.
- **One mesh with eight inputs is quickest when healthy,** by 0.3 tick, and its builders take half the cores. Its relays take in two and a half times the bytes.
- **Shards of 500 still miss the bounds on bytes,** narrowly: 1.9 MB/s when healthy, and 4 under attack.
- **One mesh refused too much** when the dead third came back all at once. With eight inputs that was 361 items, nearly all within 2 s, as `over_rating` and `no_credit`. We have not traced it.

The other heats passed.

## Slow provers

We expected shards to bear a slower prover, since a fold has four peers and not eight. These are **simulated** at full size, at 8ca9cc1: 16 shards, 14 s, healthy, each node on an ample machine, one run each.
The figures for one mesh are [the first version's](slow-provers.md#the-sweep).

| prover | in shards: p99 / worst from the acknowledgement | late pairs | a relay's cores | one mesh |
| --- | --- | --- | --- | --- |
| `rated*3` | 4.08 / **5.87** | 0 | 0.28 | 3.97 / 5.83 |
| `rated*4` | 4.40 / 6.27 | 7 | 0.36 | 5.03 / 6.94 |
| `rated*5` | 4.88 / 6.72 | 444 | 0.44 | 6.41 / 7.24 |

**The break-even has not moved.** It is `rated*3` in both, and there shards just miss the p99 of 4. Beyond it they decline more gently.
A builder of two cores has no time for exports on such a prover, so items cross the mesh again. We did not try larger builders, lockstep, or faults.

The ways to share the rating are in [credit.md](credit.md), and the published prover in [real-provers.md](real-provers.md).
