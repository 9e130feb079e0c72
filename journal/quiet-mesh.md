# The quiet mesh

**The problem.** In shards, exports carry every item while all is well, and the mesh is only the second way. Yet the mesh takes two fifths of a relay's CPU, and four proofs a tick each way.
The aim was 0.10 core and 0.8 MB/s at the mean relay, with every bound under faults and attacks kept.

## The design

With `quiet_mesh` in genesis, a relay still folds all that it holds in every tick, and sends that to its builder. Of its four subscribers, one gets the proof in each tick. The turn goes by the ring and the row, so a relay's four inputs also come one in each tick.

A relay gives every subscriber each proof:

| when | why |
| --- | --- |
| a segment of its own lacks vouchers 1.5 ticks after its fold, and for 8 ticks more | Its builder may have failed it. The next closing is within half a tick. |
| any relay peer's Beat says `hurry`, and for 8 ticks more | A late segment needs the neighbours too, if their builders are hostile as well. Its relay asks for one hop, and one more for each further tick, up to three. It also warns a relay whose own builder would not. |
| its builder reports strays or a level, or does not align, or is gone | Under a wide attack or an overload, the mesh is then the usual one. Builders that don't align have no deputies. |
| its segment has 32 items or more | One late segment of a gateway is over 1% of a run's requests. |
| a subscriber has yet to be told its whole set | Or else catching up would take four times as long. |

Feeds are dealt on a ring of their own, so a relay's peers feed other builders than it does. And a relay tries another builder when a segment has lacked its vouchers for 2.25 ticks, in place of 3.25.

**A peer that withholds** used to be found by the cells of rows 5 to 8 ticks old, which all relays have by then. In a quiet mesh no two relays have the same cells so soon, but they have about as many.
So an input is held to a quarter of the number that the relay itself has at that age, over rows three ticks older. It is found three ticks later than in the usual mesh.

## Figures

**Real processes,** on 11 rented machines: 264 relays, 33 on each machine, and 3 builders. One run. The mean relay took **0.089 core and 0.44 MB/s,** and the p99 was 1.59 ticks. An earlier commit with the option off had 0.120, 1.13 and 1.68.
That run, and the quarters below, came before the last two rules of the next table.

**At full size the six ticks are still missed under attack.** These are the first 9 s of `sharded-hostile-builders.toml`, simulated on 160 shared machines, with the attack from 4 s. One run each, of about 4 million judged pairs, and all are void.

| | late pairs | the worst judged pair, ticks | p99 | a builder's cores |
| --- | --- | --- | --- | --- |
| off | 0 | 5.58 | 3.44 | 2.61 |
| the feeds' own ring, and no relay ever quiet | some | 6.47 | 3.38 | 2.62 |
| on, where only an input's `hurry` ends the quiet, and only while it lasts | 38 | 6.61 | 3.44 | 2.74 |
| any peer's, and for 8 ticks more | 63 | 6.84 | 3.43 | 2.71 |
| **and a try at 2.25 ticks** | **2** | **6.43** | 3.40 | 2.71 |

So the rule on any peer's `hurry` showed no gain, and the usual mesh is as near the bound on this ring. The late items were in no honest export, and most builders had them only after 3.1 s, which is when a try at 3.25 ticks delivers.
The two pairs that are left are of one item, which the median builder had after 1.8 s. That is like [bug 80](bugs/bug-80-late-beside-hostile-builders.md), and we did not trace it.

Simulated: a quarter of the network, 1,000 relays and 10 builders on 40 shared machines, for 11 to 14 s. One run each. The p99 has nothing apart.

| | p99, ticks: off; on | the worst judged pair: off; on |
| --- | --- | --- |
| 3 censoring builders, and a hostile tenth of the relays | 3.16; 2.82 | 5.82; 4.97 |
| a stalling, an equivocating and a lying builder, and that tenth | 3.05; 2.77 | 4.75; 5.55 |
| a third of the relays killed, and back | 2.42; 2.32 | 4.00; 3.46 |

In health the mean relay took in 0.55 MB/s for 1.19, and checked 1.2 peers' proofs a tick for 3.8. The p99 was 1.84.

We also played 83 scenarios that have shards and a fan-in of 4 with the option on, the overloads and the censors among them. 74 ended as they do without it.

| the others | |
| --- | --- |
| three open bugs did not show | chance |
| five failed | They fail alike with the option off, or with the feeds' own ring and no relay ever quiet. In `flapping-builders-are-never-left` that ring gives the surrounded relay other builders, and its items take 10 ticks, as in [bug 81](bugs/bug-81-censored-all-round.md). |
| `a-gateway-returns-among-hostile-builders` had 1.7% `unconfirmed` | That was the quiet's doing, and led to the rule on 32 items. It now passes. |

## What lost

- **A first sketch, in which only a relay's own late segments ended its quiet,** broke six ticks in one run where builders censored some relays. It also switched off the test of a withholding peer.
- **Giving the skipped peers this tick's proof as soon as a segment is late.** Vouchers take up to 1.4 ticks in health, so that moment is just before the next closing anyway.
