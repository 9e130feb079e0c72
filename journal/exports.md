# The builder, a third time

**Problem.** Six full-size runs of 5569dfb on real machines failed at the builders, in two ways. Healthy, an item took 0.9 ticks to its own builder and 2.4 to the others,
so a relay that stalled for a tick made it late. Under attack the slowest builder's loop was 70 to 98% busy, and falling behind gave it more to do.
A builder ran the relay's protocol at 35 times a relay's inputs: it resolved every feed's whole shard at every tick, though a shard's feeds say nearly the same.

A rough prototype of exports had already won in the simulator and collapsed on real machines. So [the simulator first learnt to see the loop](measured-steps.md).
*Simulated* below means a heat of 12 to 20 s at full size, on 128 machines, with a builder's steps charged at three times their CPU time. Each figure is of one run.

## What was built

| | was | is |
| --- | --- | --- |
| first way between builders | the mesh | an **export**: each builder proves its feeds' new segments once, for all the others |
| second | a patch for each builder, 37 a tick | the mesh, of which a builder opens only what exports failed to bring |
| third | | a patch, which is the export and what was asked for; most askers share one |
| limits on a peer | cells, stubs, bytes and covers, each by itself | one budget of work for each identity, refunded for what goes live |
| what is unproven | in the pool, beside its rivals | in its sender's view; the pool has one slot for a cell |
| a builder that is late | hung up on, dialled again, and told everything again | stops exporting, then halves its feeds, and undoes both by itself |
| a block | left the index in one step of 240 ms | leaves it in tasks |

The design was attacked on paper before it was built, which gave 15 objections. Four changed it: exports are shared max-min by feed, a feed's own new segment never waits on its debt,
asks are charged by inputs, and [a relay's peers no longer judge its builder](vouchers.md). The first of the 15, laundered covers, is still the dearest attack: see the end.

## Choices

**One cheaper loop, or one for each shard.** A loop for each shard spreads the work and doesn't lessen it, and the bound of 2 cores is on the sum. Sealing, credit and exports also cross shards.
So we made one loop cheaper first, and it came to 0.054 core healthy (0.151 before; both simulated, as really spent). **The other was not built,** so this is an argument and not a race.
It is the way on if a builder must take ten times the load.

**An export has no view.** The prototype sent exports as offers, so each of 39 links had a view, pulls and set encoding, and choosing among 500 kept covers was a fifth of the loop.
An export is now whole segments and a proof. The link decodes it and a task checks it, and the loop first sees it when it is known to be true.

**Exports or patches.** Where exports don't pay (one shard, or a prover too slow for an input from each feed) a builder only patches, so the loser ships too, and `experiments/exchange/run` forces it.

| simulated heats, at about 4f3b70b | p50 / p99 / worst | late or never | a builder's cores | its loop, as spent |
| --- | --- | --- | --- | --- |
| healthy, on 6 cores: exports | 1.56 / 2.51 / 5.27 | 0 | 1.65 | 0.05 |
| patches | 2.12 / 3.23 / 6.10 | 0 | **1.29** | 0.08 |
| 12% of relays hostile: exports | 1.68 / 2.75 / 5.38 | 0 | 2.37 | 0.10 |
| patches | 2.41 / 4.67 / never | 35,967 | 2.36 | 0.19 |

Exports cost a third of a core more when healthy, and that is the third by which real builders miss their bound. They stay, since patches alone break promise 3 under attack.

We raced them again at 8ca9cc1, with [rides](rides.md), in the heats of [experiments/exchange](../experiments/exchange). These are **simulated at half size**: 2,000 relays and 20 builders, for 20 s, one run each.
That flatters patches, whose number grows with the builders. All ten passed.

| p50 / p99 / worst from the acknowledgement | exports | patches | a builder's cores, mean / worst: exports | patches |
| --- | --- | --- | --- | --- |
| a third of the relays and 4 builders die | **1.62 / 2.62 / 3.80** | 1.94 / 3.08 / 4.14 | 1.00 / 1.33 | **0.73 / 0.97** |
| 2 builders have one core, and 2 are paused | **1.64 / 2.63** / 3.84 | 1.93 / 2.98 / **3.78** | 1.14 / 1.35 | **0.81 / 0.96** |
| 6 builders and a tenth of the relays are hostile | **1.62 / 2.63 / 4.13** | 1.92 / 3.02 / 4.34 | 1.57 / 1.91 | **1.21 / 1.67** |
| half of the relays are on home lines | **1.75 / 2.69 / 3.25** | 2.22 / 3.64 / 4.67 | 1.15 / **1.26** | 1.15 / 1.68 |
| the published prover, for 40 s at a tick of 2 s | 2.15 / 3.75 / 4.89 | 2.12 / 3.74 / **4.76** | 1.66 / 1.88 | **1.31 / 1.80** |

Exports buy 0.4 tick at p99 for a third of a core. On home lines they buy a whole tick and cost nothing, since a slow mesh makes builders patch more.
On the published prover they buy nothing, and there the rule that ships leaves them off.

## What went wrong on the way

| | how we knew | cause | cure |
| --- | --- | --- | --- |
| 2 million late pairs | the first full-size heat | Replacing a cover walked every other cover. | A cover counts the cells that need it. |
| 35 patches and 130 inputs a tick, when healthy | counting them | Builders asked as soon as they heard of a cell, and the answer waited for the next export anyway. By then the mesh had brought it. | Ask just before that export: 12 patches. |
| a builder fell behind and never shed | tracing slowed one builder, by luck | It timed only its checks, and the queue was in its messages. | It also counts how long most builders' beats have waited. |
| all builders shed at once, under a flood | the hostile heat | Exports of 730 KB, 39 times over, filled a 1 Gbit/s port, ahead of beats. | An export's room follows from the line, and is shared max-min. |
| a loop at 0.455 core | 25 hostile feeds, each with a rival for one cell | Rivals were a list in the pool, scanned for each. | They stay in the sender's view. |
| 14,025 late pairs after a halt, then 20 | `slow/4-halt-then-restart` | Fresh items queued behind the recovered column, and the relay said that it was ready. | Fresh first; and not ready until the column is out. |
| loops of 0.59 core | [real machines](real-machines.md#the-third-design) | A builder that had shed served wants as they came, and worked out all 39 builders' wants each time, though its prover had no time for any. | A want that must wait costs nothing. |
| patches took a whole core under attack | the same profiles | Hostile relays show each builder a different cell, so every builder wants a little of every other. | They share a patch: 51 inputs a tick, from 75 (simulated). |

**Wrong guesses.** That the patches were for strays: having builders export strays' segments barely changed their number, and the timing of asks did.
That exports would save proving: they cost an input for each feed, and a healthy builder on real machines is at 1.82 cores, as before.
That one budget would make the code smaller. `mesh` went from 1,117 lines to 942 and `pool` from 374 to 353, and 10 or so limits went. But `builder` grew from 534 to 1,481, and `backfill` from 284 to 532.
With [waiting](waiting.md) and [vouchers](vouchers.md), the protocol's packages went from 9,401 lines and 165 constants to 12,120 and 214.

## A flood that lands first

The feeds' shares go by what the last export was offered. In `a-gateway-returns-among-hostile-builders` a flood's segment of 1.28 MB fitted the room of 1.41 MB, since the gateway had just restarted and had offered little.
It landed first, so the gateway's 198 KB waited for the next export, and 1.5% of the run's requests ended `unconfirmed` (simulated). The same trace shows it twice before the restart. The shares had not changed since a run that passed: other changes had only moved the timing.
Now what would give one feed over half of the room waits for the cut, and goes after all the rest. To let a light feed overflow the room was no option, since the room was already all that a message holds.
`TestAFloodTakesNoRoomFromAGatewayThatLandsAfterIt` shows it. With only this change that segment was in time, but 2.8% ended `unconfirmed` for [another reason](bugs/bug-545-a-gateways-load-leaps.md).

## What it gained

| p50 / p99 / worst wait | 5569dfb | now |
| --- | --- | --- |
| simulated, on 6 cores | 2.41 / 3.83 / 5.82, by the table | p99 2.51; worst 5.23, of which 2.6 was a client held as the load began |
| real, healthy | 2.44 / 4.00 / 7.49; 408 late pairs | 1.52 / 2.63 / 9.50; 3 late pairs |
| real, 12% of relays hostile | 2.65 / 5.10 / never; 253,883 late or never | 1.94 / 4.76 / never; 175,477 |

The real runs were on different machines, which can differ by a third. Those on the right are of f96db06, before the last two cures above.

## Left open

- **Laundered covers.** A hostile relay shows one cell to one builder, which exports it in good faith. No feed's proof ever has it, so every honest export is needed as a cover: 39 more inputs a tick at every builder.
  [Recaps](rides.md#covers-that-pile-up) save those where the cells are small. Under `sharded-hostile` they are not, and a builder takes up to 2.7 cores (simulated).
- The busiest loop under that attack is now within its 0.15 core, and [the longest step is 30 ms](loop.md) where we aimed at 25.
- Exports and patches have not been raced on real machines.
