# Full lines: senders wait, and a backlog gives way

**Problem.** Lateness must not add work on lines either ([the rule](repair-budget.md)). A builder on a thin line had items up to 11 ticks late ([bug 82](bugs/bug-82-shortages.md)), and a backlog made new items late ([bug 15](bugs/bug-15-a-backlog-is-no-flood.md)).

**The missing invariant was flow control.** A relay stops sending to a relay that is two offers behind. A builder could be ten behind, and exports had no limit at all.
Every earlier cure had the builder find out that it was short, and then tell its senders. In a trace of `a-heal-fills-thin-lines` that took 3 s to begin and 8 s to work, and beats waited up to 4.7 s.
But each sender can see the queue itself. A beat echoes the last beat that was heard, and says how long ago. If that was over a tick ago, the next one is waiting.

**What we did.**

- `Peer.Pause`: while its beats queue on the way to a builder, a sender leaves that wait and a tick more between its proofs, up to 3 ticks. One proof then covers several ticks' items, so the bytes fall by half or more, and nothing is dropped.
- `backlogWindow`: pulls of old rows have a window for the whole node, which shrinks for each answer that waited 150 ms. Before, a builder asked for 8 MiB at once on any line.

All figures are simulated. These are late or uncovered pairs, with one more for each bound that was broken, summed over seeds 1 to 6.

| | `a-builder-too-thin-for-the-exports` | `a-heal-fills-thin-lines` |
| --- | --- | --- |
| before | 636 | 1,259 |
| builders pause for one tick | 19 | 619 |
| builders pause for a tick and the wait | 3 | 284 |
| that, and a shedding builder's queue need not be growing | 2 | 276 |
| **builders and feeds pause for a tick and the wait** | **0** | **5** |

| `a-backlog-on-thin-lines`, seeds 1 to 3 | new items: worst wait, ticks | p99 of their worst 10 s | all late pairs | the backlog is in after, s |
| --- | --- | --- | --- | --- |
| before | 11.7, 13.6, 11.0 | 9.0, 9.4, 7.7 | 72,500 | 7.6, 7.1, 7.5 |
| pauses | 9.0, 10.7, 9.8 | 6.6, 7.7, 6.2 | 62,700 | 6.3, 8.0, 7.5 |
| and a window that starts full | 6.5, 11.4, 8.4 | 4.7, 6.3, 5.5 | 73,400 | 6.7, 7.0, 7.0 |
| **and a window that starts small** | 5.2, 5.7, 6.7 | 3.6, 4.1, 4.2 | 96,200 | 7.3, 7.8, 7.6 |

**Cost.** More of a backlog misses its six ticks, since new items now have the line first. A builder's catch-up takes a round trip or two longer to reach its full speed.
A paused export becomes a patch, which comes out of the sender's budget for patches. A hostile builder can fake a queue, and its feeds then send it a quarter of their proofs; it could as well have ignored them.
Trusted feeds that answer old pulls slowly, but not late, shrink the window for the honest ones too, down to two pulls.

**What failed.** Limiting what a builder asks of other builders for old rows gained nothing, and left some items uncovered.

**Still open.** A queue shows only when a beat has waited in it, so about a second of it always builds first. Lateness after a cut under a delay ([bug 76](bugs/bug-76-late-as-a-cut-heals.md)) is a matter of round trips, and nothing here touches it.

## The first window

The window began at 8 pulls, or 2.4 MB, before any answer could show how thin the line is. In `short-lives-amid-a-backlog` the new items of the next second waited behind those answers, and ended `unconfirmed`.
It now begins at 2 pulls for each shard, and has the 8 as soon as one answer has come with no wait. A wide line so loses part of one round trip, once in a node's life. With four shards or more nothing changes.

| simulated, seeds 1 to 8 | `unconfirmed`, in percent | seeds over the 25 that are excused |
| --- | --- | --- |
| 8 pulls | 11 to 31 | 3 |
| 4 pulls | 9 to 29 | 1 |
| **2 pulls** | 8 to 21 | 0 |

Seeds 9 to 12 had 11 to 19%. What is left came before the link was up, or waited behind the pulls of fresh rows, which have no window. Some of those rows come twice or more, from different feeds.

## A pause of three ticks

A queue that all builders have is no reason to pause for one of them, but a builder's hundred feeds [outvoted that guard](where-the-time-goes.md#why-segments-miss-their-export). We first had it count only builders.
That one line made two pairs late on seed 2 of `a-builder-too-thin-for-the-exports`, and the trace shows an older fault. A pause lasts up to three ticks, and builder 5 left out its exports of 8.9, 9.4 and 9.9 s.
But only the newest two were joined to the next. The oldest, which was the most urgent, waited for a patch behind them, and came at 11.8 s. The guard had only changed which beats met the queue.
Now as many exports are made up as a pause can leave out.

| simulated, seeds 1 to 24: violations; seeds that had any | `a-builder-too-thin-for-the-exports` | `a-heal-fills-thin-lines` |
| --- | --- | --- |
| before | 9; 3 | 0 |
| the guard counts only builders | 8; 2 | 0 |
| and three exports are made up | 1; 1 | 0 |
| **and the guard also counts all links, as it did** | **1; 1** | 0 |

The last row mends what the first change broke in `seed-3020051-all-builders-shed`. As a delay of all builders begins, their beats are late with the news of it, and only the feeds' beats show that the queue is this builder's own.
So a builder pauses only if most of its links to builders show no queue, and most of all its links too.
