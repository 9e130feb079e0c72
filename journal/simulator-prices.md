# Pricing the simulator's shared machines from real runs

At dc2b026 `sharded.toml` collapsed on 128 rented machines, and passed in the simulator on as many.
The simulator priced a step at 5.5 µs, where those machines took about 60. All its machines were alike, no host stole their time,
and pieces, consensus and the kernel's network stack were free. `--machines` now has all of these, with the figures in `internal/lab/sim/rented.go`.
Runs without `--machines` keep their prices. [collapse.md](collapse.md) describes the real runs.

## Where each figure comes from

| figure | value | from the three real runs |
| --- | --- | --- |
| a relay's step | 50 µs | Its loop took 60 µs a step, of which the table's prices for bytes explain about 10. |
| a builder's step | 20 µs | Its loop took 0.092 core at ca3703d. At 50 µs the simulated one took 0.15. |
| the rest of a node's process | 1.4 times the table | A relay took 0.032 core beside its prover. The collector is in this: it was 1 to 2% of a builder's CPU, and its pauses are not modelled. |
| the kernel | 4 ns a byte sent, received or written | 0.54 core of each machine was neither its nodes', the lab's nor stolen, at about 140 MB/s. |
| pieces | 4 ns a byte at each end | Builders spent about 100 s on 25 GB. The relays' end is assumed to cost the same. |
| consensus | 5 µs an item at each builder | The engine and the validator took 0.1 core at 20,000 items/s. |
| stolen time | 0 to 43% of the time that a core wants, median 6.5% | The 384 machines' stolen time over their busy time. Every seed has these quantiles in another order. |
| its variation | a new level every 1 to 10 s, within 60% of the mean and 10 points | Assumed, but for the 10 points: the worst machine moved between 35 and 52%. |
| unequal speed | 0.88 to 1.26 | The relays' CPU beside their provers, on machines with like loads. It goes with stolen time (correlation 0.6), so one rank gives both. |
| threads that meet on a core | 0.7 of those that would by chance | A relay's fold of about 36 ms took 72, 96 and 110 on machines that were 74 to 81% busy. |
| a machine's disk | 250 MB/s, shared | Assumed. The runs did not measure it. |

No figure was fitted to a verdict, or to a seed.

## How near it gets

We ported the lab to both commits. "Late" is over six ticks or never, with nothing apart. Each simulated figure is one run.

| `sharded`, 128 machines | ca3703d, real | simulated | dc2b026, real | simulated |
| --- | --- | --- | --- | --- |
| wait, p50, ticks | 1.79 | 1.98 | 2.59, 2.25 | 2.16 |
| wait, p99, with nothing apart | 3.35 | 3.44 | infinite, 7.75 | 4.50 |
| late pairs | 3,961 | 1,454 | 2,424,016; 716,650 | 10,719 |
| refused or unconfirmed | 4,595 | 2,894 | 47,522; 35,196 | 13,276 |
| a relay's cores without its prover | 0.032 | 0.032 | 0.046, 0.042 | 0.039 |
| a relay's fold, ms | 72 | 88 | 110, 96 | 94 |
| a builder's cores | 1.56 | 1.58 | 2.15, 2.19 | 1.97 |
| most feeds at a builder | 115 | 110 | 128, 128 | 127 |

**It matches the commit that kept up, and shows the other one's trouble, but not its collapse.** dc2b026 misses the p99 of 4 ticks, which ca3703d keeps, and has seven times the late pairs. On real machines that was 180 to 600 times.
Both simulated runs are void, with 19 and 22% of their pairs apart. Besides that, ca3703d breaks no bound, and dc2b026 only the one on acknowledgements.

What it lacks is known in part. The table prices a step by its bytes, so it misses that dc2b026's steps did more: a builder's wakes and beats took three times ca3703d's CPU.
Real machines stopped at about 90% busy, where simulated ones go on to 100%. A loop that has been preempted waits longer than a fair share says. Clocks were up to 58 ms apart.

### A second set of machines

Two later real runs of `sharded-quarter` were not used for any price. There a relay of dc2b026 took 0.053 core, against 0.038 simulated. `--slowness 1.4` is that ratio.

| `sharded-quarter`, 32 machines | real, 60 s | simulated, 60 s | with `--slowness 1.4`, its first 30 s |
| --- | --- | --- | --- |
| dc2b026: late pairs | 183,219 | 338 | 52,833 |
| with the budget for repair and builders' replicas: late pairs | 16,286 | 40 | 24,432 |
| a relay's cores there, without its prover | 0.047 | 0.034 | 0.048 |
| ca3703d: late pairs | | | 2,750 |

So 40% more CPU for all but proving turns hundreds of late pairs into tens of thousands. The system is near a cliff on such machines, and a pass at the default prices says little about a slower set.

### The two scenarios for 32 machines

| simulated | dc2b026 (`stolen` without `resend`) | c790b18 |
| --- | --- | --- |
| `sharded-quarter` | void; 338 late pairs, p99 3.97 with nothing apart | void; 40 late pairs, p99 3.56, and no bound broken |
| `stolen` | void; 84,359 late pairs apart. A stolen builder never covered 118 items, and passed even a shortage's 20 ticks for 638 | void; 52,418 late pairs apart, all within a shortage's terms. 0.17% were unconfirmed outside repair, where 0.1% may be |

**Neither passes.** Of 32 machines with the real spread of stolen time, about five are short at some time, which puts 13 to 25% of the pairs apart. Then only a run that needs no excuse counts.
The real `sharded-quarter` was void for the same reason, with 16%. We did not look for a seed that puts the bad machines where they do least harm.

### Why `sharded-quarter` was still void at f369974

By then `stolen` passed, with 9.5% of its pairs apart. `sharded-quarter` had 17.6%, and broke no bound. It could have counted in either of two ways.

- **With under a tenth apart.** One builder of the ten is 10 of those points by itself. Its machine lost 30% of its time, and all else there used 3.7 cores, which left it less than its bound of 2.
- **With nothing apart.** Only the worst machine stood in the way. It lost 39% of its time and was 98% busy. Its 35 relays made 3,039 of the 3,134 refusals, and 0.9% were refused where 0.1% may be. 89 pairs were late.

We checked the model against the real runs made since it was priced.

| stolen time over busy time, % | the median machine | the worst tenth begins at | about the worst in 64 | pairs apart, % | the median machine's worst second, over its mean |
| --- | --- | --- | --- | --- | --- |
| `sharded-14`, 128 machines | 3.2 | 10 | 18 | 3.1 | 6.3 |
| `sharded-16`, 128 | 4.4 | 14 | 21 | 8.8 | 7.1 |
| `sharded-quarter-1`, 32 | 7.7 | 31 | 54 | 16.2 | 3.9 |
| `stolen-1`, 32 | 16.0 | 53 | 60 | 60.7 | 3.0 |
| simulated, 32 | 6.5 | 20 | 40 | 17.6 | 1.7 |

The simulated machines lie between the real sets, so we changed nothing. They depart in one way, which flatters the system: real hosts steal in far sharper bursts.
The reports keep only each machine's mean and worst second, which is too little to price those from.

| `sharded-quarter`, simulated, one run each | pairs apart, % | verdict |
| --- | --- | --- |
| f369974 | 17.6 | void |
| f814b45: fewer vouchers, and crowded relays take two peers | 17.1 | void |
| that, judged with a slow builder apart only while it has less than the others use | 11.6 | void |
| f814b45, with every relay always taking two peers | 5.9 | pass |

We did not keep the third row's reading of the concession. The last row shows that the cause is the relays' CPU. It was not run under faults or attack.

## What we got wrong

- **One thread for all of a node's links.** At the new prices a full-size builder's needed more than a core, and ca3703d collapsed with nine million late pairs. Real links have their own goroutines.
- **One price for every step.** A builder's loop is warm, and its steps cost less than half of a relay's.
- **Threads that meet on a core.** At 0.5, ca3703d's fold took 63 ms in a heat at full size, and at 0.7 it took 81. The larger is nearer to the three real runs together, and is too harsh on ca3703d alone.
- **The probe timed a machine's first touch of its memory.** On fresh virtual machines it took from 61 to 289 ms, whatever their speed, and called some short that were not. Only its quickest round counts now. That has not been tried on real machines.

## The check on extra work

`max_extra_work` compares each node with itself in one run, so that it works on real processes too. Two simulated runs, with and without the fault, would have had no noise, but only there.
In `slowed.toml` with nothing really stolen, chance alone gives some relay 25% more work, so the bound is 50%. That is also about what moving two builders' feeds to five others may cost.

| `slowed.toml`, simulated | most extra work at a spared node | 10 s after the fault |
| --- | --- | --- |
| dc2b026 | 48% | **fails:** a builder still uses 12% more CPU |
| with the budget for repair | 25% | passes |

## The hosts of the worst real run, and consensus's bytes

The simulator passed full-size runs that real machines failed. Two things were missing, and both are now the default on shared machines.

- **Stolen time.** The table above stopped at 43%. In `sharded-fast-4`, hosts took 50 to 72% of one relays' machine in twenty, and nine in ten late pairs lost their time there. The quantiles are now that run's, with a table of their own for builders that have a machine to themselves.
  We had left them alone because they "lay between the real sets". That was the wrong aim: a design must pass on the worst set, so the simulator should play that one.
- **Consensus.** A block took no bytes. CometBFT sends every part and vote to every peer, so the model is one copy for each other builder, each way. It has no fitted constant. On real processes with 7 builders the lab counted 6.0 copies, which is just that.
