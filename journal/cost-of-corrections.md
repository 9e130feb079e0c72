# What the corrections cost in a healthy network

Each bug's own file has its cost in availability and formats. This is their sum in speed: 2efa78f against fd3cdf3, which has the fixes but not
the mends that followed the attacks on them. There were three runs of each, alternately, on an idle machine with 32 cores and the `rated` prover.

| | before | after |
| --- | --- | --- |
| `bench --for 20s`, a relay in one mesh: a tick's work, p99, ms | 104.9, 111.1, 112.4 | 103.7, 116.4, 109.2 |
| its cores, apart from the prover | 0.064, 0.072, 0.074 | 0.068, 0.081, 0.070 |
| its memory, MB | 219, 218, 219 | 220, 219, 219 |
| `bench --builder --shards 16 --for 20s`: cores, apart from the prover | 0.365, 0.323, 0.326 | 0.307, 0.353, 0.293 |
| its memory, MB | 1,000, 1,348, 977 | 1,032, 973, 1,035 |
| `run scenarios/inclusion.toml --simulate`: the wait's p99, ticks | 1.61 | 1.61 |
| there, MB/s into the worst relay | 2.81 | 2.82 |

No difference is larger than the runs' own spread. **The bench has no chain,** so it leaves out the dearest changes: notices' tags
([bug 18](bugs/bug-18-a-lost-batch-bars-other-items.md)), witnesses' pledges ([bug 1](bugs/bug-01-witnesses.md)) and the consensus log. Nothing was run on many machines.

## With a chain

2efa78f against bbf6647, on real processes: 64 relays and 4 builders, 950 items/s, a block each 2 s, for 30 s. Again three runs of each, alternately.

| | before | after |
| --- | --- | --- |
| the wait's p99, ticks | 1.76, 1.68, 1.68 | 2.75, 1.67, 1.68 |
| MB/s into a relay | 2.45, 2.45, 2.45 | 2.56, 2.51, 2.50 |
| a relay's cores, apart from the prover | 0.054, 0.047, 0.047 | 0.061, 0.047, 0.051 |
| a builder's cores | 0.215, 0.205, 0.203 | 0.231, 0.207, 0.216 |
| seconds for which the machine's cores waited for its host | 111, 34, 40 | 209, 4, 35 |

A relay takes in about 2% more, which the pieces of batches ([bug 26](bugs/bug-26-a-final-batch-is-gone.md)) would explain. The slow run after is the one whose host was busiest. This load is a twentieth of the rating.

## With receipts

2efa78f against 4400c9d7, which has the second copy of [bug 25](bugs/bug-25-one-disk.md), on a network of the same size and load. Three runs of each, alternately.

| | before | after |
| --- | --- | --- |
| send to acknowledgement, p99, ms | 18, 16, 14 | 639, 639, 635 |
| the wait's p99, ticks | 1.67, 1.67, 1.67 | 1.68, 1.68, 1.67 |
| MB/s into a relay | 2.45, 2.45, 2.45 | 2.50, 2.51, 2.50 |
| a relay's cores, apart from the prover | 0.049, 0.047, 0.044 | 0.056, 0.055, 0.054 |
| a relay's memory, MB | 78, 78, 77 | 84, 84, 84 |
| a builder's cores | 0.210, 0.204, 0.199 | 0.214, 0.213, 0.212 |

A relay takes about 0.008 core more. A sharded one met its bound of 0.13 with 0.001 to spare, so it probably misses that now ([bug 89](bugs/bug-89-speed.md)).

## With the testers' bugs

79e6110 against 15b486a, which has most of the fixes from bug 121 on. The same network, for 20 s; three runs of each, alternately.

| | before | after |
| --- | --- | --- |
| send to acknowledgement, p99, ms | 652, 636, 639 | 639, 646, 663 |
| the wait's p99, ticks | 1.69, 1.67, 1.68 | 1.68, 1.68, 1.70 |
| MB/s into a relay | 2.48, 2.49, 2.49 | 2.48, 2.48, 2.48 |
| a relay's cores, apart from the prover | 0.064, 0.055, 0.057 | 0.055, 0.057, 0.064 |
| a builder's cores | 0.224, 0.212, 0.217 | 0.216, 0.217, 0.227 |

No difference is larger than the runs' own spread.

## With the last testers' bugs

569f1ec against 5cc0342, which has the fixes up to bug 191. 64 relays and 4 builders, at 1,500 items/s for 20 s; three runs of each, alternately.

| | before | after |
| --- | --- | --- |
| send to acknowledgement, p99, ms | 688, 673, 669 | 669, 667, 670 |
| the wait's p99, ticks | 1.73, 1.71, 1.71 | 1.71, 1.71, 1.71 |
| MB/s into a relay | 2.69, 2.70, 2.70 | 2.69, 2.69, 2.69 |
| a relay's cores, apart from the prover | 0.073, 0.063, 0.061 | 0.060, 0.061, 0.061 |
| a builder's cores | 0.220, 0.212, 0.209 | 0.208, 0.209, 0.210 |

No difference is larger than the runs' own spread.

## All of the corrections together

2efa78f against 7447a13, which has the fixes up to bug 217. 140 relays and 13 builders in two shards, as real processes on 32 cores, at 665 items/s for 20 s with no fault; three runs of each, alternately.

| | before | after |
| --- | --- | --- |
| send to acknowledgement, p99, ms | 31, 17, 22 | 818, 875, 795 |
| the wait's p99, ticks | 2.29, 2.24, 2.26 | 2.33, 2.47, 2.32 |
| MB/s into a relay | 1.36, 1.36, 1.36 | 1.42, 1.41, 1.42 |
| a relay's cores, apart from the prover | 0.037, 0.031, 0.034 | 0.045, 0.047, 0.043 |
| a relay's memory, MB | 72, 71, 72 | 76, 76, 76 |
| a builder's cores | 0.375, 0.353, 0.364 | 0.373, 0.385, 0.372 |

The acknowledgement now waits for other nodes' disks ([bug 102](bugs/bug-102-acknowledgements-take-over-a-tick.md)).
