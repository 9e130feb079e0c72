# A short critical path

**The problem.** With [aligned feeds](aligning.md) the p99 wait on 160 real machines was 2.03 and 2.06 ticks, for a bound of 2. With nodes killed, or builders hostile, a few pairs took over six.

## The questions for real machines

Where do a segment's milliseconds go on rented machines, stage by stage? And does a prefold at a low priority gain there what it gains in the simulator,
whose model of a scheduler was fitted without priorities? One machine has no stolen time, so it can't tell. A quarter of the network has as many feeds at each builder.

Then: does the finished design keep six ticks there when a third of the relays restart at once, and when builders turn hostile? And does it keep the bounds on a relay's CPU and bytes?

## The roofline

An item waits up to a tick for its segment to close. So the p99 is about 500 ms more than a high quantile of the rest of the way, and 1.8 ticks leaves 400 ms for that.
These are from real processes on 40 machines, which logged each stage. They are weighted by items, with nothing apart.

| stage, ms: p50 / p90 / p99 | limit | 99d8466 | 689a98c |
| --- | --- | --- | --- |
| the relay's fold | 21 for the median item's 4 parts alone | 60 / 109 / 242 | 32 / 67 / 151 |
| the link, and the check | 10 to 100, and 2 | 64 / 100 / 122 | 64 / 101 / 128 |
| until the export leaves | about 100: half of the 105 that the proofs take on 1 Gbit/s, and two folds | 154 / 263 / 338 | 128 / 218 / 281 |
| **closed until the export leaves** | about 180 | 288 / 380 / 458 | 236 / 297 / 376 |
| 9 copies, the link, the check | 10 to 100; about 100 for all with 39 copies | 68 / 101 / 109 | 70 / 101 / 111 |
| items that missed their export | | 0.5% | 0.4% |
| **the wait's p99, ticks** | 1.5 to 1.7 | 1.87 | **1.73** |

**We had guessed that missed slots made the tail.** They do only on starved machines, where a fold takes 300 ms or more. Elsewhere the tail was the feeds with the first slots, and the busy relays.

**What is left is slow builders.** An export is about 0.95 s of CPU in one burst, of which 0.41 is one input for each feed. When a host stole 40% of one real builder's time, its feeds' way to the export
took 337 / 472 / 664 ms, and that run's p99 was 1.99. In the simulator three such builders have two thirds of the pairs over 2 ticks. They count in full, since they still have 4 cores.

## The design

- **Prefold.** Just before a segment closes, its relay joins the peers' proofs, and bundles four or more waiting items. The items then wait for few inputs.
- A prefold is one more input, and the mean relay had no CPU to spare. So the relay folds three peers of its four. That slows the mesh, so it stops while there are strays.
- **Only the last slot gets a margin,** since to miss any other costs nothing. The slots span 0.36 tick, for 0.45.
- **A builder's tick** is a step of 20 to 50 ms. It now comes before the first proofs land, and waits up to 75 ms for an export that is late.
- **Parts are wider** while many proofs are to come, and a feed with no items mostly sends none.
- **Deputies** export a feed's peer's segment once it is overdue. A missed export is **joined to the next**.

## Real machines

Each run is a quarter of the network for 20 s, or 22 with faults, in the order played. [The reports](results) are `critical-path-*`. The binaries had the logging added, so they name no commit.

| first set | p50 / p99 | nothing apart | the mean relay's cores | worst MB/s into a relay |
| --- | --- | --- | --- | --- |
| a draft, with the prefold at a low priority | 1.09 / 1.75 | 2.53 | 0.133 | 1.80 |
| 99d8466 | 1.20 / 1.91 | 2.63 | 0.128 | 1.61 |
| the draft with no prefold, and four peers | 1.14 / 1.83 | 2.73 | 0.129 | 1.63 |
| the draft at one priority, with that slow builder | 1.12 / 1.99 | 2.60 | 0.129 | 1.79 |

All four were void: 8 to 12 of the machines were short. **On such machines we gained almost nothing with nothing apart.** Their hosts left them about 4.5 cores, where their relays need 5.

| second set | p50 / p99 / worst | nothing apart | `replicated` p99, ms | verdict |
| --- | --- | --- | --- | --- |
| 689a98c | 1.08 / 1.73 / 2.76 | 1.75 | 966 | fail: the mean relay took 0.132 core |
| 99d8466 | 1.16 / 1.87 / 3.10 | 2.07 | 1,032 | fail: just over 0.13 |
| 689a98c, 3 hostile builders and a hostile tenth | 1.18 / 2.67 / 4.90 | 2.67 | 1,400 | pass |
| 689a98c, a third killed and restarted | 1.06 / 2.02 / 3.85 | 2.12 | 1,157 | pass |
| 99d8466, likewise | 1.13 / 2.10 / 3.97 | 2.09 | 1,211 | pass |

For that 0.132, a relay now prefolds only for three parts or more, or to make the last slot. By count that saves about 0.004 core. **It has not been measured.**

## What each change gains by itself

These are simulated at full size on 160 rented machines, for 7 s, one run each. Differences of 0.02 are within chance.

| change | p99 without, ticks | with |
| --- | --- | --- |
| the slots' margin and span, the builder's early tick, wider parts and last bundles, together | 2.12 | 2.08 |
| the prefold, at one priority | 2.08 | 2.04 |
| last bundles, at a quarter size; the fold's p90 went from 113 to 93 ms | 1.82 | 1.81 |
| slots over 0.36 tick, against 0.28, which fills the line | 2.02 | 1.98 |
| no proof for the builder from an idle feed | 1.99 | 1.97 |
| the tick waits for a late export | 1.99 | 1.98 |
| a prefold only to make the last slot | 1.97 | 1.99 |

The parts of the first row were not raced apart.

## Late pairs

**Hostile builders.** The latest pairs, real and simulated, were of segments that closed just as their builder turned. Their relays were not yet strays, so nobody stood in, and every builder asked at once.
These are 6 to 8 s of `sharded-hostile-builders` on rented machines, with the attack from 1 or 2 s.

| | p99 / worst | `unconfirmed` |
| --- | --- | --- |
| 99d8466 | 3.39 / 5.57 | 0.80% |
| a prefold of three peers, always | 4.01 / 7.10 | 2.05% |
| only while there are no strays | 3.73 / 7.06 | 1.73% |
| and any builder exports what is overdue: the copies crowded out the first hops | 3.75 / 5.70 | 3.29% |
| deputies in its place | 3.35 / 5.52 | 0.51% |
| and twice the room for others' segments | 3.28 / 5.60 | 0.40% |
| the finished design, with others' work on patches | 3.19 / 4.95 | 0.26% |

**Restarts.** All 48 late pairs of the real run were of one relay, as a third of its machine's relays started. Its items took 1.8 s to the first builder, and 0.8 to 1.4 more to the rest: the pattern of patches, and not of an export.
The simulator showed one cause of that pattern. An export that follows a late one too closely is not sent. It went as a patch, of 48 segments at most, and only if the prover had time for patches. Now it is joined to the next.
**The quarter did not reproduce the late pairs,** before or after, so we have not shown that this was their cause.

**[The whole scenarios](../docs/performance.md) still miss in the simulator.** The healthy one has 2.02, and the restart shows [bug 420](bugs/bug-420-a-returning-builder-is-swamped.md).

## What failed

- **A low priority for the prefold** ([the patch](results/low-priority.patch)). On real machines the fold's p90 went from 94 to 82 ms, and a thread for each task cost 0.004 core.
- **The slower mesh cost bytes.** Relays took honest peers to be behind, and took a fifth's proofs. Smaller pushes took the worst relay from 1.71 to 1.65 MB/s, and a milder judgement to 1.57.
- **Folding a builder's aggregate two ticks later** saved 0.04 core, and left old rows out of proposals when the feeds were no help.
- **Parts of 3 at the end** gained 0.01 at most, and **parts of 9 at first** lost 0.01.

Not built:

- **Rides beside slots.** A rider must close about 110 ms sooner, and an earlier slot does as much.
- **A second export for late feeds.** Promise 4 allows one proof more, but only a skipped tick repays it.
- **Moving feeds off a slow builder.** With 65 feeds it would be about 90 ms quicker, which is the largest gain left. But hosts change what they steal within seconds, and faults need the spare places.
