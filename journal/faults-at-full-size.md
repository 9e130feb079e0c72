# Faults and hostile nodes at full size

## The questions

`sharded-faults`, `sharded-hostile` and `sharded-hostile-builders` have each broken six ticks on real machines, before [the tails were cut](full-size-passes.md).
One machine can't hold 40 builders, or 1,300 relays that start at once, and the simulator has blamed the wrong cause before. So these go to 160 machines of 8 cores, as they come:

1. Which promises does each scenario break today, at which hop, and at which machines?
2. After the cures for those, does each keep the five promises with no late pair? Does the healthy run?
3. Beside 12 hostile builders the chain stood for 38 s, with no crash. Forty builders on one machine, with small blocks, don't show that. Why do the rounds fail? That needs 40 builders with a machine each and the whole load, but only 1,000 relays.

## The runs

Real processes, once each, with `--target fast`. **None passes.** Each set is 160 machines as they came. Late pairs are those that were judged, and then those at short machines.

| set, commit | run | stolen | p99: judged; nothing apart | worst | late pairs | `unconfirmed` | also |
| --- | --- | --- | --- | --- | --- | --- | --- |
| E, b91f0f0 | [faults](results/sharded-faults-fast-4.json) | 11% | 2.33; 2.79 | 6.27 | 55; 12,105 | 0.12% | the longest return took 5.4 s |
| | [hostile builders](results/sharded-hostile-builders-fast-4.json) | 11% | 3.71; 3.87 | 10.06 | 6,024; 23,913 | 2.2% | **four builders crashed,** and 78 `replicated` items of honest relays expired in the halt |
| | [hostile](results/sharded-hostile-fast-4.json) | 10% | 5.51; 6.24 | never | 182,852; 331,261 | 12% | **four builders crashed** |
| F, 0510e68 | [healthy](results/sharded-10s-6.json) | 15% | 2.87; 3.34 | 13.59 | 0; 5,876 | 0.05% | 988 late answers; 476 relays over their bytes |
| | [faults](results/sharded-faults-fast-5.json) | 17% | 2.86; 3.40 | 5.46 | 0; 8,023 | 0.17% | 8 returns over 10 s |
| | [hostile builders](results/sharded-hostile-builders-fast-5.json) | 15% | 3.87; 7.11 | 8.22 | 351; 349,967 | 2.3% | |
| G, e8a91f4 | [healthy](results/sharded-10s-7.json) | 6% | 2.01; 2.27 | 5.23 | 0; 0 | 0.006% | 1 late answer; 23 relays over their bytes |
| | [faults](results/sharded-faults-fast-6.json) | 7% | 1.98; 2.28 | 4.66 | 0; 191 | 0.02% | 5 returns over 10 s |
| | [hostile builders](results/sharded-hostile-builders-fast-6.json) | 6% | 3.15; 3.24 | 6.97 | 34; 114 | 0.4% | |
| | [hostile](results/sharded-hostile-fast-5.json) | 6% | 4.19; 4.26 | never | 3,598; 3,917 | 1.2% | |

No set had a control, and G was the quietest. So these runs don't say how much of the gain is the code's. The lab's own process also [stalls less](second-tries.md) in F and G.
Before them, 8a60a6c had 742, 327 and 5,385 judged late pairs, in [faults](results/sharded-faults-fast-3.json), [hostile builders](results/sharded-hostile-builders-fast-3.json) and [hostile](results/sharded-hostile-fast-3.json). **Its p99 among hostile relays was 3.23, which is better than any here.**

## What they found

- **A crash** that any relay could cause, [bug 1690](bugs/bug-1690-a-relays-column-crashes-a-builder.md), and steps of 700 ms, [bug 1691](bugs/bug-1691-questions-about-orphans-stop-the-loop.md). The simulator had shown neither.
- **The halt** began with hostile proposers' turns in a row. In [a run with 1,000 relays](results/hostile-builders-with-1000-relays.json) two of them cost 15 s, which the budget for turns allows. In set E the crashes probably did the rest.
  That run and [its twin](results/hostile-with-1000-relays.json) had machines of 4 cores that were too slow for the load, and refused 30% and 28%.
- **Turns at a crowded start cost some relays their 10 s.** See [a gentle return](a-gentle-return.md).
- **The lab's collections** took up to 1.4 s on set F, which does not explain its second tries of up to 3.8 s.

## Not traced

- The late pairs among hostile builders in set G. Those among hostile relays [came from bequests](bequests-in-turns.md).
- The 23 relays that took in up to 1.98 MB/s in its healthy run.
- [The large load at 50,000 a second](../docs/results/large-50k-3.json), on set G, had no late pair. Answers of over 2 s were heard on four machines, some of them by clients of the busiest relays.
