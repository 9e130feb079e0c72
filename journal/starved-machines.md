# Starved machines

**At full size on 128 shared machines, `sharded` is still much worse than ca3703d:** 178,000 and 251,000 late pairs against 702. A builder takes 2.3 cores where that one takes 1.6.
With the same time taken from the same machines, a quarter of the network is now better than ca3703d. So the gap that is left is a builder's cost, which grows with the network.

## The questions, written first

1. On a machine that loses over half of its time, where do the late pairs and the refusals come from? Does a lower priority for relays remove them, or less work for the mesh, or a prover that keeps no thread?
   One machine can't say: a relay's own cost is 0.016 core here and 0.05 there, and no builder here has 100 feeds.
2. At full size, does a builder that shares its machine keep to 2 cores, and do the changes hold where it has 39 exports to read?
3. After that run failed: why did the launch take 26 s, what do builders cost without the searches that followed, and does a mesh that lags make them fold exports?

All runs but the controls are scratch builds with extra logging, so their reports name no commit. Each was played once. They cost 291 core-hours. [The trials' code](results/starved-trials.patch) is kept.

## The lab had builders align

The lab tells a node twice its need in cores, and one more. At full size that was 7 of 8, beside 21 relays, and 7 is just enough to [align](aligning.md), which takes 0.7 core more.
A half and a quarter got 6, so no run with a report showed it. A builder is no longer told of the cores that its neighbours keep busy.

## The same shortage for each version

A quarter ran on 32 real machines for 25 s. From 2 s, a real-time process on each core took 50 to 65% of eight machines, two of them builders'. A machine whose host stole 49% behaved just like those.
Hosts stole besides, and most in the rows marked †. Late pairs include those that were apart.

| | late pairs | of those, the two builders' own | `prover_busy` | `unconfirmed` |
| --- | --- | --- | --- | --- |
| [ca3703d](results/starved-quarter-control.json) | 66,477 | | 14,981 | |
| [as it was](results/starved-quarter-base.json) † | 27,951 | 21,600 | 13,275 | 3,640 |
| [relays at a niceness of 8](results/starved-quarter-priority.json) | 7,178 | 2,000 | 12,099 | 3,151 |
| [starved relays rest](results/starved-quarter-resting.json) † | 9,214 | 4,100 | 10,070 | 2,684 |
| **[both](results/starved-quarter-all.json)** | 7,356 | 2,600 | 8,368 | 3,277 |
| [both, and a prover that keeps no thread](results/starved-quarter-unlocked.json) † | 7,510 | 200 | 12,726 | 3,149 |

**Priority.** The kernel shares cores among threads, and every item passes the builder's one loop. It was 1.4 s between two ticks, so it shed its work too late.
On one machine, `bench --builder` beside 64 busy processes fell 9.7 s behind, and did not notice them at a niceness of 8. [An earlier trial](builders-under-siege.md) lowered only folds, the builder's too, and could not be told from noise.
Only a relay on a builder's host gives way. Its own clients pay: at 55% that machine's relays turned down 460 requests, where they had turned down 60, and ca3703d's 1,140.

**Resting.** On a starved machine, relays spent more outside their provers than in them, much of it on proofs for four peers. A starved relay now takes one peer, and works for the mesh in one tick of four.
The rows above only sent less. With 32 real relays on two cores, two runs each:

| | `prover_busy` |
| --- | --- |
| as it was | 654; 1,020 |
| one input, and a proof for peers in every fourth tick | 344; 892 |
| **and no peer's proof folded in the other three, nor any fold without items** | 185; 289 |
| and four places in the lobby during a shortage | 152; 252, with more `unconfirmed` |

The price is a slower mesh. In the quarter, builders' aggregates took 0.12 core in place of 0.07. Our first rule began at three times a fold's price and lasted 10 s, which is a block's interval.
At full size a quarter of all relays then rested. At four times, for 3 s, it was 9%.

## A builder that is behind

Others took its slow loop for a full line, and held their exports back for a tick more than the queue. So a queue of 0.6 s made items late. Its Beats now say `starved`.
Simulated, with one of 10 builders left 16% of a core, and a dear loop:

| | its late pairs, of 6,052 | |
| --- | --- | --- |
| as it was | 310 | |
| **no pause** | 45 | At 11% of a core it is worse, 3,126 against 1,922, so the pause returns once the builder is three ticks behind. |
| it waits up to three ticks for exports before it asks again | 126 | Withdrawn: 70 pairs passed 20 ticks in `builders-fall-behind-under-attack`. |
| exports for a builder that has fallen silent; shedding all at once | 310; 310 | |

Where all builders are starved, no pause also failed that scenario. So a sender that is shedding still pauses.

**Not ready, in time.** A builder waited for its tick, and for Beats that showed the others to be well, which were in the same queue. Its status now goes by the queue when it is asked.
In the test that is within 3 s of losing its cores, where it was 3.5. A real one said so when its queue reached 1.5 s. It can still be ready for some seconds while patches bring what it missed.
Where all are starved, each is now not ready for 3.2 s, where it was 1.2.

## At full size

**The first set measured the launch.** We gave nodes 18 s before the load, and the first batch came after 26. Until then relays can't tell a new item from an included one, so 38% of requests ended `unconfirmed`, and builders then searched for 190,000 items.
One builder lost over half of its time, and never covered 208,000 to 371,000 items, in all three runs. Those are [without](results/starved-launch-1.json) and [with](results/starved-launch-2.json) four machines starved by us, and [ca3703d with](results/starved-launch-control.json).
They had 495,000, 483,000 and 546,000 pairs late or uncovered.

A launch waits for every relay's pledge. On the second set all but 21 had come after 14 s. Relays that still lacked a slow builder's secret had used their quick tries by then, and waited 8 s for the next.

**The second set** had 34 s before a load of 22 s, and we starved no machine.

| | [first](results/starved-full-1.json) | [second](results/starved-full-2.json) | [ca3703d](results/starved-full-control.json) |
| --- | --- | --- | --- |
| cores stolen: mean; most at a builder | 0.70; 3.2 | 0.54; 3.9 | 0.42; 2.2 |
| late pairs, with nothing apart | 251,422 | 177,781 | 702 |
| of those, never covered | 0 | 4, at a short machine | 0 |
| p99 with nothing apart, ticks | 7.01 | 6.22 | 3.16 |
| `prover_busy`; `unconfirmed` | 8,458; 23,190 | 4,270; 8,298 | 1,239 |
| items that overtook one logged before | 75 | 10 | not judged |
| a builder's cores | 2.32 | 2.30 | 1.57 |
| of those: folds, loop, the rest but checks | 1.03, 0.24, 0.80 | 1.01, 0.24, 0.80 | 0.68, 0.10, 0.51 |
| a relay's cores without its prover | 0.047 | 0.045 | 0.036 |

The control lost less to its hosts, but that is no excuse: it did so beside 54d6f77 and at half size too, so a machine that asks for more probably loses more.
[A later pair of whole runs](full-size-fourth-time.md) lost alike, and had 195,683 late pairs against 34,691.
In the second run four builders had 95% of the late pairs. Each was left about 1.35 cores, and fell seconds behind even at its last step of shedding.

In the first run, relays kept their priority on half of the builders' machines; the two worst builders were among those. In the second, a relay left its crowded state sooner, and sought the chain's height less often. Neither showed a clear gain, and neither stays.

Three changes came of these runs, and one stays.

| change | gain at a builder | verdict |
| --- | --- | --- |
| A patch for a shedding builder no longer lifts the bound on the aggregate's inputs. Patches had lifted it in 60% of all builders' ticks. | not measured | **Kept.** |
| A builder that doesn't align folds a row into its aggregate at 6 ticks, not 4. | Every other builder did so in both runs. Their aggregates took 0.18 and 0.14 core, and the others' 0.23. | Withdrawn: two late pairs of `seed-3000350-idle-and-surrounded` were then never covered. |
| A builder syncs no replicas while it is far behind. | about 0.15 core there, by the profile | Withdrawn: 9 pairs passed 20 ticks in `builders-fall-behind-under-attack`. |

## Wrong guesses

- That Go's preemption of a prover's locked thread slows a starved relay. Without the lock it refused more, and the builder's bench was unchanged; so was it with three times the threads. Only the last row of the quarter hints at a gain.
- That the simulator would show any of this. With 70% of a builder's machine stolen it has 12 late pairs there, and it passes the full size with builders at 1.76 cores.
- That a quarter would do. Its builders take 1.3 cores.

## What to try next

A builder's 0.73 core more, by the profiles: its aggregate and patches 0.25, its loop 0.14, copying replicas into the page cache 0.10, and links 0.06.
The first is other nodes' lateness turned into its work, since half of all relays count as crowded and the mesh lags. Relays save 0.4 core on each machine that way, and builders pay for it where it hurts most.
