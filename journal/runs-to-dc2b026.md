# Every run up to dc2b026

These were the project's figures until the second copy moved to the builders. [docs/performance.md](../docs/performance.md) has today's.
All use the `rated` prover unless they say otherwise. A verdict is that of its own commit's audit, which up to 5569dfb [excused more](exemptions.md).

## The two shapes

Real processes on the same 128 virtual machines of 8 cores, at ca3703d. The load is 20,000 items/s with Zipf 0.5 over relays, round trips of 20 to 200 ms, and a block every 10 s.
One mesh was run [once](results/quarter-2.json). In shards each figure is the worst of three runs in a row, which all passed: [1](results/sharded-8.json), [2](results/sharded-9.json), [3](results/sharded-10.json). Misses are in bold.

| | one mesh: target | 1,000 relays | 16 shards: target | 4,000 relays |
| --- | --- | --- | --- | --- |
| wait, p99, in ticks | 4 | 2.44 | 4 | 2.85 |
| acknowledgement to covered, worst pair | 6 | 4.42 | 6 | 5.51 |
| send to acknowledgement, p99, ms | 500 | 34 | 500 | 38 |
| refused, after the first 10 s | 0.1% | none | 0.1% | 0.0008% |
| MB/s from peers, worst relay and 10 s | 8.9 | 8.58 | 1.9 | 1.73 (mean 1.49) |
| MB/s to peers, likewise | 20 | 14.5 | 3.1 | 2.45 |
| set encoding, KB on a link in a tick | 32 | 8.5 | 4 | 3.03 |
| the same for a whole set in a catch-up | 5 B a segment | none | 5 B a segment | none, even [with a third killed](results/sharded-faults-2.json) |
| a relay's cores with the prover, mean | | 0.394 | 0.13 | 0.1293 |
| a relay's cores without it, mean / worst | 0.10 | **0.126 / 0.55** | | 0.036 / 0.25 |
| a relay's memory, worst MB | 250 | 228 | 128 | 117 |
| MB/s into a builder, worst | 45 | 34.3 | 45 | 28.7 |
| a builder's cores and GB, worst | 2, 2 | 0.94, 0.95 | 2, 2 | 1.74, 1.4 |

In the mesh of 1,000 a relay takes four times the uploads that it would among 4,000; the audit reports its CPU and does not fail on it.

**The sharded relay's CPU has half a percent to spare, and that took tuning.** Four runs before those three missed it, and nothing else, with 0.1301 to 0.1318.
The three had the nodes' folders on the machine's own disk, huge pages for all memory, and the binary in huge pages too: [how](../docs/operations.md), and [what each step gave](real-machines.md#the-fourth-set).
The machines were the best 128 of 160 by a five-second probe.

**The highest rate that kept every promise is the 20,000 items/s.** No higher one was run on real machines. They were three quarters busy at that, and failed under attack.

![A relay's bytes against the size of the network](results/size-2.svg)

The points are [experiments/size](../experiments/README.md#size) at 87fb23a, and `rated`, `sharded` and `scale-out` below.

### Beside the baseline and GossipSub

These are not the same runs, so only the sizes compare.

| a relay at 20,000 items/s | MB/s in | its MB | from |
| --- | --- | --- | --- |
| GossipSub, with a proof on each item | 19,000 | | arithmetic, from [a race](gossipsub.md) at 73b6e64 in which it held 300 items/s on 161 MB/s |
| GossipSub, with bodies and no proofs | 27 to 49 | | likewise; a builder can't tell those from forgeries |
| the baseline, de8453a | 8.43 | 271 | [one real relay](baseline.md) among 4,000 played ones |
| one mesh | 8.58 | 228 | above |
| 16 shards | 1.73 | 117 | above |

## Every run on real machines

| report | commit | size | verdict | p99, worst wait | what happened |
| --- | --- | --- | --- | --- | --- |
| [one-shard-of-machines-1](results/one-shard-of-machines-1.json) | before a455a83e | 250 relays, 7 machines | fail | 2.88, 4.65 | Five promises kept; 0.16% refused. |
| [one-shard-outages-1](results/one-shard-outages-1.json) | before cbf2ddf | the same on 8, with a real power loss and a real partition | fail | 3.04, 4.59 | Five promises kept; 0.57% refused. Not repeated since the cure. |
| [one-shard-of-machines-2](results/one-shard-of-machines-2.json) | a455a83e | as the first | **pass** | 2.90, 4.36 | |
| [quarter-1](results/quarter-1.json) | 31926a18 | one mesh of 1,000 relays, 128 machines | **pass** | 2.30, 4.32 | |
| [quarter-hostile-1](results/quarter-hostile-1.json) | before cbf2ddf | the same; 12% hostile | **pass** | 2.51, 3.80 | |
| [sharded-1](results/sharded-1.json) | 31926a18 | 4,000 relays, 128 machines | fail | 3.92, 7.06 | 323 late pairs, and builders just over 2 cores. All 1,199,144 accepted items were included once. |
| [sharded-faults-1](results/sharded-faults-1.json) | before cbf2ddf | the same; a third killed | fail | 3.84, 6.08 | 3 late pairs, one submission lost to a closing connection, and builders just over 2 cores. |
| [sharded-hostile-1](results/sharded-hostile-1.json) | before cbf2ddf | the same; 12% hostile | fail | 11.45, never | **Builders on the slowest machines fell behind**: 2.3% of pairs were late or never covered. Set encoding reached 10.2 KB. |
| [sharded-2](results/sharded-2.json) | 5569dfb | 4,000 relays, 128 machines | fail | 4.00, 7.49 | 408 late pairs, 0.15% refused, and builders at up to 2.07 cores. |
| [sharded-hostile-2](results/sharded-hostile-2.json) | 5569dfb | the same; 12% hostile | fail | 5.10, never | 253,883 pairs were late or never covered, most at one builder on a slow machine. Set encoding reached 8.4 KB. |
| [sharded-staggered-1](results/sharded-staggered-1.json) | 5569dfb with stagger.patch | healthy | fail | 3.62, 6.74 | 393 late pairs, 0.22% refused, and builders at up to 2.03 cores. |
| [sharded-hostile-staggered-1](results/sharded-hostile-staggered-1.json) | 5569dfb with stagger.patch | 12% hostile | fail | 6.84, never | 523,688 pairs were late or never covered. |
| [sharded-export-1](results/sharded-export-1.json) | 5569dfb with export.patch | healthy | fail | 3.72, 9.00 | 5,870 late pairs, 0.76% refused, and every builder over 2 cores. |
| [sharded-hostile-export-1](results/sharded-hostile-export-1.json) | 5569dfb with export.patch | 12% hostile | fail | 50.78, never | Builders' loops filled: 4.7 million pairs were late or never covered, and half of the accepted items expired. |
| [sharded-3](results/sharded-3.json) | f96db06 | 4,000 relays, 128 machines | fail | 2.63, 9.50 | 3 late pairs, 15 builders over 2 cores, and one relay over its memory as the load began. |
| [sharded-hostile-3](results/sharded-hostile-3.json) | f96db06 | the same; 12% hostile | fail | 4.76, never | 175,477 pairs were late or never covered, most at five builders, and 41 items were included late. 0.16% refused. |
| [hostile-builders-2](results/hostile-builders-2.json) | f96db06 | the first 40 s of `hostile-builders`, on 4 machines | **pass** | 2.02, 2.59 | |
| [one-shard-outages-2](results/one-shard-outages-2.json) | fd58981 | 250 relays on 9 machines, with a real power loss and a real partition | **pass** | 2.55, 4.75 | On 8 machines, one of which then has 42 relays, it had failed: see below. |
| [one-shard-of-machines-3](results/one-shard-of-machines-3.json) | fd58981 | 250 relays on 26 machines of 2 cores and 3 of 4 | **pass** | 2.76, 3.68 | |
| [one-shard-hostile-1](results/one-shard-hostile-1.json) | 87fb23a | `sharded-hostile` cut to 250 relays and 4 builders, on 8 machines | **pass** | 2.44, 2.99 | |
| [one-shard-slow-builders-1](results/one-shard-slow-builders-1.json) | 87fb23a | `sharded-slow-builders` likewise, with its faults one at a time | **pass** | 2.63, 3.72 | |
| [quarter-2](results/quarter-2.json) | ca3703d | one mesh of 1,000 relays, 128 machines | **pass** | 2.44, 4.50 | |
| [sharded-4](results/sharded-4.json) | ca3703d | 4,000 relays, the same machines | fail | 3.22, 6.46 | The mean relay took 0.1318 core. The worst pair was within 0.02 tick of late. |
| [sharded-5](results/sharded-5.json) | ca3703d | the same | fail | 3.02, 6.83 | 0.1303 core. |
| [sharded-6](results/sharded-6.json) | ca3703d | the same, on the machines' own disks and with huge pages | fail | 2.76, 5.11 | 0.1301 core. |
| [sharded-7](results/sharded-7.json) | ca3703d | the same | fail | 2.79, 6.40 | 0.1301 core. |
| [sharded-8](results/sharded-8.json) | ca3703d | the same, with the binary in huge pages, as in all below | **pass** | 2.80, 5.54 | 0.1291 core. |
| [sharded-9](results/sharded-9.json) | ca3703d | the same | **pass** | 2.85, 7.30 | 0.1293 core. The worst wait includes a client that was held before its answer. |
| [sharded-10](results/sharded-10.json) | ca3703d | the same | **pass** | 2.75, 4.93 | 0.1289 core. One step of one builder took 136 ms. |
| [sharded-faults-2](results/sharded-faults-2.json) | ca3703d | a third killed | fail | 3.02, 6.82 | 315 pairs were late, by up to 0.6 tick, as 1,320 relays started at once beside the others. |
| [sharded-hostile-4](results/sharded-hostile-4.json) | ca3703d | 12% of relays hostile | fail | 4.99, 26.44 | **Builders fell behind:** 121,155 pairs were late, and one honest item was not included by the end. |
| [quarter-hostile-2](results/quarter-hostile-2.json) | ca3703d | one mesh of 1,000; a tenth hostile | **pass** | 2.68, 4.80 | |
| [sharded-hostile-builders-1](results/sharded-hostile-builders-1.json) | ca3703d | 12 builders and a tenth of relays hostile | fail | 4.77, 13.37 | 62,272 pairs were late. **No block came for over 35 s,** and 5,340 honest items expired or were left pending. |
| [sharded-slow-builders-1](results/sharded-slow-builders-1.json) | ca3703d | builders starved, paused, killed and cut off | **pass** | 3.09, 8.20 | |
| [sharded-11](results/sharded-11.json) | dc2b026 | 4,000 relays, on 128 machines as they came | fail | never, never | **Builders fell behind:** 2,424,016 pairs were late or never covered, and 3.8% were refused. |
| [sharded-12](results/sharded-12.json) | ca3703d | the same machines, next | fail | 3.35, 9.38 | 3,961 pairs were late, and 0.42% were refused. |
| [sharded-13](results/sharded-13.json) | dc2b026 | the same machines, next | fail | 7.75, never | 716,650 pairs were late or never covered, and 3.1% were refused. |

**Some runs have no report here:** theirs were lost before they were committed, and these figures are from our notes. At 11063fa `sharded` failed on slower machines, with 3,285 late pairs and 1% refused, and a hostile run after it was abandoned.
At 1e32b18 the rehearsal with outages, on 8 machines, kept the promises but refused 0.107%, and the one on machines of 2 cores passed. One more compared two commits' relays on the same machines.

The four with a patch tried two prototypes: [stagger.patch](results/stagger.patch) spreads the shards over the half tick, and [export.patch](results/export.patch) also has each builder send one proof to all the others.
The two of `export.patch` ran on other, slower machines, so they don't compare with the rest. The binaries of the first eight did not know their commits, which were added to their reports later, as nearly as our notes allow.
[journal/real-machines.md](real-machines.md) has the causes.

```sh
tidewater run scenarios/sharded.toml --hosts "$HOSTS" --cores 8 --index "$I" --start "$T" --warm-up 24s --record "$I.record"
tidewater audit *.record --report sharded.json --html sharded.html
```

## Simulated on shared machines

**These runs are from before the simulator's machines were [priced like rented ones](simulator-prices.md),** so they flatter the system. With those prices `sharded-quarter` and `stolen` are void on 32 machines, since too many of those are short.
The same code in virtual time, on 128 machines of 8 cores unless a row says otherwise. These are of 4f3b70b, one run each, with `--measured 3`: a builder's steps are charged three times their CPU time.
The loop's figures are divided by three again. The simulator doesn't fail a run on CPU. The worst waits include a client that was held for 2.6 ticks as the load began.

| report | verdict | p99, worst wait | a builder's cores, mean / worst | its loop's, worst | longest step, ms |
| --- | --- | --- | --- | --- | --- |
| [sharded](results/simulated-sharded-2.json) | **pass** | 2.47, 5.23 | 1.70 / 1.81 | 0.07 | 17 |
| [the same on 6 cores](results/simulated-sharded-6-cores-1.json) | **pass** | 2.51, 5.24 | 1.70 / 1.80 | 0.07 | 24 |
| [sharded-faults](results/simulated-sharded-faults-2.json) | **pass** | 2.48, 5.43 | 1.53 / 1.85 | 0.09 | 22 |
| [sharded-hostile](results/simulated-sharded-hostile-2.json) | **pass** | 3.18, 5.64 | 2.83 / 3.62 | 0.25 | 56 |
| [sharded-hostile-builders](results/simulated-sharded-hostile-builders-1.json) | **pass** | 2.57, 4.99 | 2.39 / 3.12 | 0.11 | 23 |
| [sharded-slow-builders](results/simulated-sharded-slow-builders-1.json) | **pass** | 2.52, 5.26 | 1.77 / 2.31 | 0.09 | 24 |
| [sharded-home](results/simulated-sharded-home-2.json) | **pass** | 2.52, 5.14 | 2.23 / 2.66 | 0.07 | 17 |

Later ones, likewise. **Real machines failed the two hostile ones that pass here.**

| report | commit | verdict | p99, worst wait | a builder's cores, mean / worst | its loop's, worst | longest step, ms |
| --- | --- | --- | --- | --- | --- | --- |
| [simulated-sharded-3](results/simulated-sharded-3.json) | 87fb23a | **pass** | 2.66, 3.59 | 1.30 / 1.38 | 0.05 | 11 |
| [simulated-sharded-hostile-3](results/simulated-sharded-hostile-3.json) | 8ca9cc1 | **pass** | 2.91, 4.33 | 2.13 / 2.74 | 0.12 | **30** |
| [simulated-sharded-hostile-builders-2](results/simulated-sharded-hostile-builders-2.json) | 87fb23a | **pass** | 2.70, 4.23 | 1.80 / 2.30 | 0.08 | 11 |
| [simulated-sharded-slow-builders-2](results/simulated-sharded-slow-builders-2.json) | 87fb23a | **pass** | 2.68, 5.56 | 1.36 / 1.74 | 0.06 | 10 |

After most of [the corrections](changes-to-dc2b026.md), with steps priced from the table. Each misses the bound on acknowledgements (bug 102).

| report | commit | machines | verdict | p99, worst wait | a builder's cores, mean / worst |
| --- | --- | --- | --- | --- | --- |
| [simulated-sharded-4](results/simulated-sharded-4.json) | 569f1ec | one for each node | **pass** | 2.74, 3.24 | 1.22 / 1.29 |
| [simulated-sharded-faults-3](results/simulated-sharded-faults-3.json) | 569f1ec | one for each node | **pass** | 2.92, 4.83 | 1.25 / 1.91 |
| [simulated-sharded-hostile-4](results/simulated-sharded-hostile-4.json) | 569f1ec | one for each node, so a builder has two cores | **fail**: 632,240 pairs late, 20,768 never covered, and 986 items missed their two blocks (bug 73) | 6.66, never | 1.73 / 2.02 |
| [simulated-sharded-hostile-5](results/simulated-sharded-hostile-5.json) | 8cc0440 | 128 of 8 cores | **pass** | 2.90, 4.62 | 2.18 / 2.75 |
| [simulated-sharded-hostile-builders-3](results/simulated-sharded-hostile-builders-3.json) | d46048e | 128 of 8 cores | **pass** | 2.71, 4.29 | 1.75 / 2.25 |

These have a machine for each node, and steps priced from the table.

| report | commit | size | verdict | p99, worst wait | what happened |
| --- | --- | --- | --- | --- | --- |
| [simulated-scale-out-1](results/simulated-scale-out-1.json) | 87fb23a | 16,000 relays in 64 shards, 80,000 items/s | **pass** | 2.98, 3.96 | 1.60 MB/s into the worst relay. |
| [simulated-rated-3](results/simulated-rated-3.json) | 87fb23a | one mesh of 4,000 | **pass** | 2.69, 4.35 | 8.68 MB/s into the worst relay. |
| [simulated-rated-waves-1](results/simulated-rated-waves-1.json) | a884b60 | the same, in waves of overload | fail | 8.60, 13.82 | 1.75 million late pairs, from [a wrong price in the simulator](one-mesh.md#in-waves-the-simulators-own-mistake). |
| [simulated-rated-waves-2](results/simulated-rated-waves-2.json) | fd58981 | the same, with that price mended | **pass** | 3.22, 5.73 | |

[turnover](results/simulated-turnover-1.json), which replaces 400 relays within the minute, passes at 0dfbbdf with steps priced from the table: p99 2.45, worst 5.20.

The earlier ones below priced a builder's step from a table, which was 0.8 ticks kind to `sharded`'s p99, and could not see what broke `sharded-hostile`.

| report | commit | size | verdict | p99, worst wait | what happened |
| --- | --- | --- | --- | --- | --- |
| [simulated-sharded-1](results/simulated-sharded-1.json) | 99a4cd8b | 4,000 relays | **pass** | 3.22, 4.56 | 1.63 MB/s into the worst relay. |
| [simulated-sharded-faults-1](results/simulated-sharded-faults-1.json) | 99a4cd8b | the same; a third killed | **pass** | 3.29, 4.99 | |
| [simulated-sharded-hostile-1](results/simulated-sharded-hostile-1.json) | 31926a18 | the same; 12% hostile | **pass** | 3.36, 5.08 | 2.59 MB/s into the worst relay. |
| [simulated-sharded-home-1](results/simulated-sharded-home-1.json) | 84f31772 | the same; half on home lines | fail | 4.16, 5.52 | Only the p99: [thin-lines.md](thin-lines.md). |
| [simulated-sharded-double-1](results/simulated-sharded-double-1.json) | 84f31772 | the same at 40,000 items/s | fail | 4.19, 6.02 | One pair was 2 ms late; 0.03% refused, 1.96 MB/s in. |
| [simulated-quarter-1](results/simulated-quarter-1.json) | 99a4cd8b | one mesh of 1,000, on 80 machines | **pass** | 2.33, 3.60 | |
| [simulated-quarter-hostile-1](results/simulated-quarter-hostile-1.json) | 99a4cd8b | the same; 12% hostile | **pass** | 2.50, 3.47 | |
| [simulated-published-prover-1](results/simulated-published-prover-1.json) | 7ec89dd18903 | 4,000 relays, each on its own machine; the `flock` profile, 5,000 items/s and a 2 s tick | **pass** | 3.91, 5.47 | 0.77 MB/s into the worst relay. |
| [simulated-published-prover-2](results/simulated-published-prover-2.json) | b4b644d4eda9 | the same, after the corrections | fail | 4.04, 5.37 | Only the p99. 68% of first answers were `unconfirmed`. |

`rated-faults` and `rated-hostile` have not been run since the first version.
