# Earlier figures

These stood in docs/ until each figure there had to have a report that names its commit. Some have none, and the rest are of the first version.
They are as they were written, so "today" and "final" mean then. [docs/performance.md](../docs/performance.md) has the current ones.

## The second design, with no report

![A relay's bytes against the size of the network](results/size.svg)

`scale-out.toml`, simulated at about 43cd7fce in 35 GB, passed with 16,000 relays: p99 3.19 ticks, worst 4.08.

### On one machine

Real processes on 32 idle cores, at 99a4cd8b. All pass. `.ci/run processes provers` repeats them.

| | `overload` | `crashes` | `membership` | `shards-local` | `restart-in-flood` | `crashes-provers` |
| --- | --- | --- | --- | --- | --- | --- |
| p99, worst wait | 1.64, 1.78 | 1.62, 2.11 | 1.55, 2.03 | 2.34, 4.03 | 1.00, 1.02 | 1.68, 2.74 |

So do `hostile`, `inclusion` and `restored-builders`, and `starved` on a machine of 8 cores. On a machine that other work had filled, `crashes-provers` and `starved` each failed once, with 13 and 17 late pairs.

### One relay, before and after

`tidewater bench --for 25s`, three runs of each commit, alternately, on an otherwise idle machine. It was a slower one than [the first version's](#one-relay), and both commits miss the tick's 125 ms on it.

| | e85e5e5 | b45f0810 |
| --- | --- | --- |
| a tick's work, p99, ms | 149.8, 148.4, 132.1 | 146.3, 144.2, 141.2 |
| cores apart from the prover | 0.121, 0.112, 0.097 | 0.118, 0.106, 0.102 |
| memory, MB | 213, 213, 215 | 216, 215, 227 |
| MB/s in | 8.42, 8.41, 8.41 | 8.42, 8.41, 8.43 |
| seconds to catch up | 1.3, 1.4, 1.3 | 2.1, 1.7, 1.9 |

Time and bytes are the same. Memory is 1 to 6% more, and catching up takes half a second longer.

## The first version (e85e5e5)

Everything under this heading is of commit e85e5e5 or earlier: one mesh, before [the second design](second-design.md), and
judged by the audit and the simulator of that time. Its commands are as they were then.

The best full-size run on real processes, [run 2](results/rated-2.json), checked 47.5 million (item, builder) pairs. All 1,188,821 accepted items were included
exactly once, and 10,196 were refused in the first 10 s, from a cold start. The median wait was 1.91 ticks, and the mean relay took 8.31 MB/s and sent 8.67.

### Target against measured

Rated load: 4,000 relays, 40 builders, 20,000 items/s with Zipf 0.5 over relays, round trips of 20 to 200 ms. Misses are in bold.

| | target | processes, run 2 | processes, run 3 | simulated, final code |
| --- | --- | --- | --- | --- |
| wait, p99 | 4 ticks | 2.94 | 3.26 | 2.52 |
| acknowledgement to covered, worst pair | 6 ticks | 5.20 | **6.18** (3 pairs of 47.5 million) | 3.18 |
| send to acknowledgement, p99 | 500 ms | 26 | 29 | 9 |
| refused, after the first 10 s | 0.1% | none | 0.0005% | none |
| from peers, worst relay and 10 s | 8.9 MB/s | 8.82 | 8.82 | 8.62 |
| to peers, likewise | 20 MB/s | **20.04** (1 relay) | 17.7 | 14.6 |
| set encoding, worst link and tick | 32 KB | **146.4** | 30.8 | 25.7 |
| a relay's links to relays | 8 | **10** (10 nodes had extra links) | 8 | 8 |
| a relay's CPU apart from the prover, mean / worst | 0.10 core | 0.074 / **0.176** | 0.079 / **0.179** | |
| a relay's memory, worst | 250 MB | 221 | 219 | |
| a builder's bytes in, worst | 45 MB/s | 39.7 | 39.4 | 39.1 |
| a builder's CPU and memory, worst | 2 cores, 2 GB | 1.16, 1.25 | 1.13, 1.26 | |

Run 2 had no faults, so it had no catch-up either. Its 146 KB was on a link dialled in mid-run, which began by describing a whole set. The audit of the time
excused any new link; the others sent at most 29.0 KB. On such links the run with faults sent up to 386 KB, and the one with hostile relays 1.36 MB.
Every verdict on this page is that earlier audit's, which was [looser in other ways too](audit.md#checks-that-could-not-fail).

The worst CPU is the busiest relay's. It takes 22 MB/s of uploads and writes them to disk, 33 times the average.

![Run 2, second by second](results/rated-2.png)

The "busiest" line is each second's largest; the bound is on 10 s.

### Every run on many machines

Real processes, in order. Each run differs from the one before in its code, so none is a repeat.

| report | size | verdict | p99, worst wait | what happened |
| --- | --- | --- | --- | --- |
| [few-machines-1](results/few-machines-1.json) | 60 relays, 6 machines | fail | 3.18, 10.01 | A real power loss and a real partition. Promises 1 to 4 held. The lab had put some clients on the far side of the partition from their relays, and miscounted links. |
| [few-machines-2](results/few-machines-2.json) | the same | **pass** | 2.41, 4.07 | All 87,124 accepted items were included once. |
| [rehearsal-1](results/rehearsal-1.json) | 400 relays, 56 machines | **pass** | 2.23, 3.30 | The full 20,000 items/s. |
| [rated-1](results/rated-1.json) | 4,000 relays, 256 machines | fail | 3.55, 5.36 | Five promises kept. Over the bounds on set encoding (40.5 KB), bytes out (23), bytes in (8.92) and links; a few nodes were not ready at the start. |
| [rated-faults-1](results/rated-faults-1.json) | the same; a third killed | fail | 3.19, 5.25 | Five promises kept, and the wait's target of 5. Bytes out (22.4) and links were over, as in run 1. |
| [rated-2](results/rated-2.json) | the same; healthy | fail | 2.94, 5.24 | Five promises kept. One relay sent 20.04 MB/s, and links stalled long enough to set off repairs, with up to 146 KB of set encoding in a tick. |
| [rated-hostile-1](results/rated-hostile-1.json) | the same; a tenth hostile | fail | infinite | **Collapse**: a flood saturated the machines, and link churn kept them so. Promise 3 was broken for good from 30 s on. 74 machines had not finished when the records were gathered. |
| [rated-3](results/rated-3.json) | the same; healthy | fail | 3.26, 6.23 | Every bound on bytes and links held, by rationing all pulls. That lengthened the tail, and 3 pairs were late. |

After the last run, rationing was confined to the few relays that say they are busy ([journal/tick.md](tick.md)), builders began to choose their feeds, and floods and link
replacement were redesigned ([journal/admission.md](admission.md)). **There were no machines left to run that code at full size.** The largest size at which real
processes have passed every check is 400 relays at the full item rate.

![A third of the relays die at 20 s](results/rated-faults-1.png)

The wait *falls* when a third of the relays die. The bottleneck at full size was the machines, not the protocol: 18 relays shared 8 cores, so a fold that
needs 65 ms took over 100, and some hops missed their half tick. With cores to spare the p99 is 2.7, close to the simulator's.

**The machines** were virtual, with 8 cores and 32 GB (AMD EPYC in the ones that we looked at), and differed in speed by up to a factor of two.
Their traffic went through tunnels that took most of a core on each. Round trips were added in each process, by a delay line under TLS, so TCP itself saw none.
The records of a full-size run came to 37 MB. To repeat one, start this on each of 256 machines, and audit the records:

```sh
tidewater run scenarios/rated.toml --hosts "$HOSTS" --cores 8 --index "$I" --start "$T" --warm-up 24s --record "$I.record"
tidewater audit *.record --report rated.json --html rated.html
```

### Simulated, at full size

The same relay and builder code in virtual time. Each node has cores of its own there, which is why it can't show a collapse like the one above.
[journal/simulator.md](simulator.md) compares it with processes on the smaller scenarios.

| report | verdict | wait p50, p99, worst | CPU, peak memory | |
| --- | --- | --- | --- | --- |
| [rated-1](results/simulated-rated-1.json), earlier code | fail | 1.76, 2.64, 3.18 | 122 core-minutes | Three relays sent over 20 MB/s. |
| [rated-2](results/simulated-rated-2.json) | **pass** | 1.71, 2.52, 3.19 | 176 core-minutes, 46 GB | 13 minutes of running time, on about half of 32 cores. |
| [rated-faults-1](results/simulated-rated-faults-1.json) | **pass** | 1.72, 2.62, 3.40 | 114 core-minutes, 48 GB | 1,615 items died with their relays. |
| [rated-hostile-1](results/simulated-rated-hostile-1.json) | fail | 2.00, 3.41, **6.05** | 326 core-minutes, 63 GB | No collapse, the wait's target of 5 met, and 11.9 MB/s in at worst. But **one pair of 47.3 million was 19 ms late**, and one offer took 32,169 bytes against 32,000. The cause of neither was traced. |

The last three are of commit 04bc4ed. The simulator holds itself to 48 GiB unless `GOMEMLIMIT` says otherwise; `rated-hostile.toml` was given `60GiB`.

```sh
tidewater run scenarios/rated.toml --simulate --report rated.json
```

### On one machine

Real processes on 32 cores, at commit 04bc4ed. CI repeats the first four with `.ci/run processes`.

| scenario | verdict | wait p50, p99, worst |
| --- | --- | --- |
| [overload](results/one-machine-overload.json) | pass | 1.01, 1.72, 2.64 |
| [crashes](results/one-machine-crashes.json) | pass | 0.96, 1.66, 2.15 |
| [hostile](results/one-machine-hostile.json) | pass | 0.98, 1.74, 2.49 |
| [inclusion](results/one-machine-inclusion.json) | pass | 0.95, 1.65, 2.16 |
| [one-machine](results/one-machine.json) | pass | 1.06, 1.77, 2.21 |
| [surrounded](results/one-machine-surrounded.json) | pass | 0.99, 2.00, 3.19 |
| [crashes-chain](results/one-machine-crashes-chain.json) | pass | 0.95, 1.65, 2.14 |

### One relay

`tidewater bench`: one real process at the whole network's load, with 200,000 items pending. A tick's work is all the CPU time of the process in those 500 ms.
Three runs of 30 s for each commit, alternately, on an otherwise idle 32-core AMD EPYC.

| | target | `baseline` (de8453a) | 1c80522 |
| --- | --- | --- | --- |
| a tick's work, p99 | 125 ms | 146.2, 136.0, 131.5 | 115.4, 113.6, 116.3 |
| CPU apart from the prover | 0.10 core | 0.101, 0.096, 0.093 | 0.077, 0.071, 0.074 |
| memory | 250 MB | 275, 270, 275 | 215, 213, 214 |
| bytes in | 8.9 MB/s | 8.43, 8.43, 8.43 | 8.42, 8.42, 8.42 |
| set encoding, per link and tick | 32 KB | 17.1 | 16.2 |

The last fixes cost about 0.008 core: c7feaec took 0.064 to 0.069. An earlier commit gave 115, 114 and **128** ms in the same way. [journal/relay-cost.md](relay-cost.md) times each gain, and has the builder's figures.

From 50,000 to a million pending, and from 5,000 to 80,000 items/s, proof traffic is flat and the set encoding levels off
(real processes, on a shared machine; [figures](results/sweep.json)):

![Cost against pending items](results/sweep-pending.svg)
![Cost against the item rate](results/sweep-rate.svg)

```sh
tidewater bench --for 30s
tidewater bench --builder
tidewater bench --shards 16 --fan-in 4
tidewater bench --sweep results
```

### Compared with GossipSub

The same clients, links, round trips (20 to 200 ms) and proof checks, on 32 relays and 2 builders as real processes, with the `rated` prover.
They shared one 32-core VM with other work, so the highest rates are that machine's, and good to about a factor of two. Bytes and CPU are per relay.

| | Tidewater | GossipSub, a proof with each item | GossipSub, bodies only (proves nothing) |
| --- | --- | --- | --- |
| highest rate held, items/s | 2,000 | 300 | 4,000 (6,000 with a smaller mesh) |
| p99 wait at 50 items/s | 812 ms | 142 ms | 129 ms |
| at 200 items/s: p99 wait, bytes in, CPU | 822 ms, 2.2 MB/s, 0.17 core | 842 ms, 183 MB/s, 0.71 core (smaller mesh: 256 ms, 84 MB/s, 0.49) | 129 ms, 0.5 MB/s, 0.17 core |
| at 2,000 items/s | 1,719 ms, 2.7 MB/s, 0.58 core | fails | 130 ms, 5.0 MB/s, 0.58 core |
| at the next rate tried | 3,000: refuses 13%, the rest on time | 500: accepts all, 78% late or lost | 6,000: 2.5% unanswered, 3.6% late or lost |

Tidewater loses on latency, because it waits for a tick at each hop, and below 1,000 items/s it takes more bytes than bodies alone.
`go run ./experiments/gossipsub` repeats the race; [journal/gossipsub.md](gossipsub.md) has the tuning and every heat.

### How fast must the prover be?

`rated` (5 ms for each proof folded) is an assumption: it is 200 times faster than a published core. In the simulator, at full size and rated load,
the default mesh keeps six ticks down to a prover **3 times slower** (15 ms a proof). With `lockstep = true` in genesis, which has all relays tick together,
it keeps them down to **5 times slower** (25 ms). The fastest published prover, `laptop`, is 22 times slower, and there we **miss**: the median wait is 9 ticks,
p99 is 25, and 41% of items are refused. These are healthy 8-second runs without the chain; with a tenth of the relays hostile, lockstep's worst pair already takes 6.5 ticks at 4 times slower.

| prover (simulated, 4,000 relays) | `rated` | ×3 | ×4 | ×5 | ×8 |
| --- | --- | --- | --- | --- | --- |
| mesh: p99 / worst, ticks | 2.6 / 3.2 | 4.0 / **5.8** | 5.0 / 6.9 | 6.4 / 7.2 | 7.2 / 9.1 |
| lockstep | 4.1 / 4.6 | 4.3 / 5.5 | 4.5 / 5.6 | 5.0 / **5.8** | 5.8 / 7.4 |

Passing on peers' proofs gained nothing. A funnel cut a relay's bytes tenfold and prover time by half, but was slower and broke promises 3 and 5.
Both are in `experiments/provers`, and [journal/slow-provers.md](slow-provers.md) has the race.

### The outside check

These are from the first version (04bc4ed): three networks of 14 relays and 4 builders, at
the `rated` prover, with round trips of 20 to 200 ms, a rating of 200 items/s, and a load of 150.

| | with the chain | without | overloaded, to 600 items/s |
| --- | --- | --- | --- |
| faults | 6 kills, 2 pauses, 3 cuts, 2 wipes, a rollback, a SIGTERM, a full disk | 3 kills, a pause, 2 cuts, a wipe, a rollback | a kill, a pause |
| submissions: valid / accepted / bad | 22,000 / 19,992 / 861 | 12,592 / 11,399 / 492 | 33,631 / 18,980 / 1,361 |
| (item, builder's process) pairs in time / late | 79,416 / 0 | 63,674 / 0 | 75,774 / 0 |
| excused: included or expired / lost disk / builder stopped | 675 / 27 / 3 | 629 / 103 / 22 | 129 / 0 / 0 |
| batches verified | 114 | 184 | 92 |
| proofs counted on links | 28,348 | 18,334 | 19,747 |

Most faults hit several nodes, and one kill in each of the first two hits every node. Every run also doctors its own
records in 38 ways, and each must be caught.

| | found | now |
| --- | --- | --- |
| 1 | With a chain, an owner's seal repeated an item that a restarted relay carried again | fixed |
| 2 | A builder back from a lost or old disk listed no batches, or a list with holes, and answered 404 for finalized ones | fixed |
| 3 | A builder restarted on its own disk sealed again all that was pending | fixed |
| 4 | An overload in waves, never under the rating, was accepted at up to 135% of it; promise 5 allows 125% | fixed for those waves (now 109%); **open** for troughs nearer the rating |
| 5 | In a healthy network, each builder redialled full relays six times a second; this breaks no promise | fixed |
