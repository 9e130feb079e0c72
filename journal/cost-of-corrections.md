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
([bug 18](bug-18-a-lost-batch-bars-other-items.md)), witnesses' pledges ([bug 1](bug-01-witnesses.md)) and the consensus log. Nothing was run on many machines.
