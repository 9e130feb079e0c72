# A relay's folds on robbed machines

**The problem.** In [the trace at full size](where-the-time-goes.md), 68% of the slow pairs between blocks lost their time at a relay: its fold waited for a core, or its segment closed late. The fold took 61 ms in the mean, of which 31 were computing, and 176 on the worst machine.

## Why the work seemed to come in bunches

A relays' machine had a thread waiting for a core 42% of the time, though it was 30% idle. We guessed that the slots of one machine's relays were correlated. They are not: the lab already packs relays by their phases (`place/pack.go`), and on 11 real machines the load was flat over a tick.
Those guests' kernels pack threads onto few virtual cores, and a halted core is slow to wake. So threads queue beside idle cores, and a fold takes about 1.7 times its CPU time with nothing stolen.

The tail is a different matter. It is at machines that are left about as many cores as their relays want, and at folds that meet a core's absence. So the cures are a shorter fold, less work beside it, and an earlier closing.

## The design

- **The prefold takes in the relay's last aggregate too.** The closing's fold then has one input beside the items, where it had two. That costs nothing: the input only moves from one fold to the other.
- **The prefold gives way to all other work** on its machine (`proof.Fold.Leisure`), and begins four times its price before the closing. Where no core is idle it ends late, and the closing goes on with one peer's proof.
- **The closing goes by the spread.** A relay times each fold from when it should have begun, so a late wake counts. It keeps a mean and a deviation, and aims the mean and four deviations at the last slot.
  It used to learn this from its builder's report, a tick later, by 50 ms for each segment at most, and without its late wakes. The margin ends 0.52 tick before the last slot. Beyond that, it would itself take items over two ticks.
- **The ration goes by the same spread.** A starved relay takes what it can fold in 0.4 tick at the mean and two deviations.
- **A crowded relay makes last bundles too,** and keeps no room in its fold for peers that it has dropped. A busy relay on a robbed machine used to leave the items after its eighth for the next tick.
- **The first folds count in full.** The average of the slowdown began at 1, so a relay that started on a starved machine did the mesh's work for some ticks.

## Real machines

11 rented machines of 8 cores, with 33 relays on each of eight, and 3 builders. One relays' machine also ran a busy loop. One run each, in turn, with nothing apart. In the second and third, every relay that had an item made a prefold, from five times its price before the closing.

| | the fold: computing; off its core, mean and p99, ms | pairs over 2 ticks, between blocks | p99; worst, ticks | `prover_busy`; `unconfirmed` | a relay's cores |
| --- | --- | --- | --- | --- | --- |
| as it was | 29; 17, 158 | 0.55% | 1.78; 4.65 | 220; 28 | 0.115 |
| **the design** | 20; 13, 129 | **0.07%** | **1.68; 2.81** | 350; 0 | 0.120 |
| and a rest after one slow fold, and a ration from 2.6 times the price | 20; 13, 121 | 0.14% | 1.72; 2.99 | 507; 0 | 0.118 |

Hosts stole more in the third run: up to 26% of a machine, against 12 and 18%.

## What each change gains by itself

Simulated: a quarter of `sharded-10s.toml` on 40 shared machines, for 14 s, with wallets that resend and nothing apart. One run each. The figures are percent of pairs over 2 ticks, and differences of 0.1 are chance. The simulator ignores a fold's leisure.

| | all | after the first 4 s | what it was beside |
| --- | --- | --- | --- |
| as it was | 2.08 | 0.64 | |
| the aggregate in the prefold | 2.07 | 0.68 | as it was |
| closing by the mean and two deviations | 2.05 | 0.61 | the row above |
| last bundles when crowded | 1.95 | 0.51 | the row above |
| no room for dropped peers, and up to 12 parts | 1.93 | 0.50 | the closing's row |
| the first folds count in full | 1.45 | 0.43 | all of those, which gave about 1.9 and 0.5 |

The simulator's hosts slow a core evenly, so its folds vary less than real ones. With pauses of 80 ms on average added to relays' tasks, its folds' tails are like the real ones. Then:

| | all | after the first 4 s |
| --- | --- | --- |
| bundles, room and first folds, with the old closing | 2.23 | 1.83 |
| closing by two deviations; by four | 2.34; 2.16 | 1.88; 1.59 |
| four, with no end to the margin | 2.17 | 1.65 |
| four, and a prefold for any item | 2.06 | 1.60 |
| on worse hosts: as it was; the design without its ration; with it | 3.32; 2.26; 1.97 | 1.88; 1.70; 1.48 |

Differences of 0.3 are chance there, since a few busy relays decide much. So the closing's rule is the least proven part.

## What lost

[One patch](results/folds-trials.patch), against 0eea4fc4, has these as switches in the variable `TRIAL`.

- **A prefold for any item.** It cost 0.005 core, and a peer's proof that comes after the prefold waits a tick. In `seed-56016-a-gateway-returns` the first segment after its builder turned hostile then came 0.2 s later, and a bundle of 1,000 ended `unconfirmed`. So a relay with few items and time to spare still makes none.
- **A first fold that starts the ration by itself.** It took 1.45 to 1.00 above, all in the first 3 s. But one stall after a restart would then refuse clients at a healthy relay.
- **Resting from three times the price, or after one slow fold.** The first gained nothing. The second gained 0.2 in one heat, and nothing in the next or on real machines.
- **A ration from 2.3 times the price.** It refused up to 1% at machines that were not short.
- **A proof of the segment alone for the builder,** which would save the one input that is left. It was not built: a link has one proof a tick, and the whole aggregate is the mesh's only way to the builders.

## Wrong guesses

- **That the tail was in steady load.** In the simulator, with prompt refusal, two thirds of a heat's slow pairs were in its first 3 s, while relays learnt that they were starved.
- **That one machine could race these.** 16 relays on 4 cores, with a busy loop that took 38% in bursts, had from 0.2 to 1.4% of pairs over 2 ticks, with either version. Only the fold's computing showed, at 23 ms for 30.
  With 20 relays, 42% and wallets that resend, every relay refused, and the uploads of the retries kept the machine starved. That needs a whole network to be starved at once.
