# A simulator that can see a builder's loop

All figures are of the second design (5569dfb, with only the lab changed), from one run each. The simulating machine was shared, with a load of 20 to 400 on 32 cores.
The reports are `docs/results/measured-*.json`; they were built from a copy of that tree, so their `commit` is none of this history.

## The problem

The [simulator](simulator.md) priced a step by its bytes, from a table measured on honest traffic. So it passed an attack that stopped a real builder, passed `sharded-hostile`
where real machines left 254,000 pairs late or uncovered, and preferred a prototype that then collapsed on them. A protocol designed against it would have had the same blind spot.

## What we chose

| option | |
| --- | --- |
| more terms in the table: cells, stubs, rows | Each is a guess at the next attack, and the attacks are on what nobody counted. |
| the time that passes in a step | On a busy host that is mostly waiting for a core. |
| **the CPU time of the step's thread, times a factor** | Chosen, as `--measured F`. It can't be replayed, so the table stays the default. |

- **The collector** would have a step help to mark the heap of 4,000 other nodes. So it runs only between simulated seconds. A builder's own collector is still priced by the table.
- **Tasks** are measured too, for whatever they do beyond the prover's price. Otherwise moving work off the loop would make it free.
- **The lab's wrappers** are outside the stopwatch, so a hostile builder is not slowed by its own attack.
- **Nodes share segments by pointer,** so decoding and hashing them is not measured. It happens off the loop, and the table prices it by the byte, as it does TLS and handshakes.
  Of a notice's parts, only the first builder to be asked pays for encoding each.
- **Every builder is equally slow.** Real machines differ, so read `--measured 3` as "each one is on the worst machine".

At a factor of 1 a healthy builder's loop took 0.15 core, and 0.12 on real machines. With huge pages, below, it is a little under 0.12 (0.352 at a factor of 3).

## Does it fail where real machines did?

**Rival stubs,** of 1,398 items. The table passes, with a worst wait of 1.5 ticks. At a factor of 1, 268 are never covered; on real processes it was over 200.
[The](results/measured-rival-stubs-table.json) [reports](results/measured-rival-stubs-1.json) are of a binary that did not know its commit, so the documents take no figure from them.

**Full size, on 128 machines.** Waits are p50, p99 and worst, in ticks. The loop's cores are the mean and the worst 10 s, as charged.

| scenario | where | wait | late or never | loop | longest step |
| --- | --- | --- | --- | --- | --- |
| `sharded` | real machines | 2.44, 4.00, 7.49 | 408 | 0.12 | |
| | 8 cores, the table | 2.18, 3.22, 4.56 | 0 | | |
| | 8 cores, factor 3 | 2.20, 3.49, 5.17 | 0 | 0.35, 0.43 | 685 ms |
| | 6 cores, factor 3 | 2.48, 4.32, 7.20 | 2,169 | 0.44, 0.54 | 849 ms |
| `sharded-hostile` | real machines | 2.65, 5.10, never | 253,883 | 0.29 | |
| | 8 cores, factor 3 | 8.61, never, never | 25 million | 0.78, 0.99 | 698 ms |

The longest step is always the one that settles a block: about 200 ms before the factor. Under attack at a factor of 3 the p99 is infinite within 4 s, and never recovers.
That is the cliff that the slowest real builder fell off. A third of those loops' time goes on other builders' `Have`s.

**The prototype of exports,** under attack. The table had it better at every quantile. These are heats of 35 s, of which 20 are under attack.

| | the second design | with exports |
| --- | --- | --- |
| the table, 25 s (both with shards staggered) | 2.20, 3.37, 5.87 | 1.61, 2.63, 4.39 |
| factor 1.5 | 2.24, 3.41, 5.11; worst loop 0.46 | 1.72, **3.85, 5.75**; worst loop **0.75** |
| factor 2 | 2.27, 3.57, 5.53; worst loop 0.69 | 1.86, **5.60, 18.7**; worst loop **0.98**; 131,506 pairs late |
| real machines, 60 s; the prototype's were 20 to 35% slower | 2.65, 5.10, never | 2.65, 50.8, never |

So the order at the tail is now that of real machines. At 2 the prototype fails alone. Really both failed: no one factor reproduces machines of unequal speed.
The prototype's run at 2 had a limit on its memory, which it reached, so some of its steps may have helped the collector.
And CPU time is not free of the host's load: the healthy loop took a quarter longer in the run on 6 cores than in the one on 8, which had much the same work.

**Found on the way.** A builder so slow that it never became ready *passed*: the audit held only restarts to their 10 s, and counted a first life as down.

## What a run costs

Nearly all of it is the nodes' own code, waiting for memory: relays' steps 45%, builders' 18%, the collector 11%.

| | |
| --- | --- |
| huge pages for the heap | 227 core-seconds against 272, in two short heats side by side |
| `sharded`, whole | 26 core-minutes and 13 GB, from 36 and 12; the machine's load differed between the two |
| `sharded-hostile` | 49 core-minutes and 25 GB for a heat of 35 s; 102 and 35 GB for the whole run that collapsed |

A run goes on until every item is included or has expired, so half of a hostile heat is its tail. Threads meet every 10 ms of virtual time, so on cores that others use, a run takes far longer than its share suggests.
We made nothing smaller but a settled row's bitmap, which kept 2 KB in real relays too, and the observer, which kept every segment alive.

## Placement

On real machines, builders' hosts were 38% busy over a run and the others 50%; under attack, 58 and 63. In the estimate's units a builder weighed 2.0 to 2.7 cores, and we had given it 3.0. It now has 2.5.
Two more changes were raced in the simulator: 500 relays in 8 staggered shards, the busiest at about 120 items/s, on 8 machines, which is barely enough.

| | p99 | refused |
| --- | --- | --- |
| no regard to phases | 4.17 | 1.54% |
| each host balanced between the tick's two halves, as before | 3.22 | 0.31% |
| between its eight parts | 3.13 | 0.095% |
| and busy relays left room; builders at their new weight | 3.03 | 0 |

With 10 or 12 machines the variants that we tried are alike, and with 7 all fail. None has been on real machines.

**Not done: placing by each host's speed.** Over four real runs on the same machines, a host's excess load in one correlated only 0.5 to 0.7 with that in another. And three quarters of the load is the prover, whose price is CPU time on any machine.

## The lab's own share, and a relay's

We expected a cheap win outside the protocol, and found none. Of a real relay's CPU time, with 24 on one machine (`perf`):

| prover | Go's scheduler | links, with the lab's delay line | the monitor thread | the log | the loop | the API |
| --- | --- | --- | --- | --- | --- | --- |
| 72% | 6 | 5 | 4 | 4 | 3 | 3 |

The lab's own process took 0.9 ms an item, a third of it to sign and prove. At full size that is about 20 cores of 1,024. We left both alone.

## `bench --builder`

`--shards 16 --fan-in 4 --cores 2 --for 20s`, alternately. `--binary` measures another build that speaks the same protocol; 5569dfb tells only its loop's share of the time.

| | 5569dfb | the same, with its loop measured |
| --- | --- | --- |
| cores | 1.31, 1.32, 1.35 | 1.32, none, 1.32 |
| apart from the prover | 0.50, 0.53, 0.53 | 0.51, none, 0.52 |
| the loop's share of the time | 0.16, 0.19, 0.16 | 0.17, none, 0.17 |
| the loop's cores; its longest step | | 0.16; 55 and 112 ms, after a seal |

One run had no result: the final seal ended 551 ms from its batch's time, and was refused. Other work was using the same cores.

**This is not all of a builder.** The bench has no chain, so no block is settled. Its other builders only listen, so it makes none of the patches that cost a real one 0.5 core.
A design that does such work unasked will look worse here than it is. For a whole builder, use `--measured 1` or real machines.
