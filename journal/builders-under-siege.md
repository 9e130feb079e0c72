# Builders under siege

**The collapse described here is not mended.** One of its costs is cut, and nothing has run at full size since.

## The problem

At 54d6f77, `sharded-hostile` (12% hostile relays) collapsed on 128 real machines: a p99 of 12.4 ticks,
1.8 million late pairs and 48,136 never covered. A builder took 2.34 cores, its loop was busy 64% of the time,
and one `core.Wake` took 394 ms. Only verdicts on timing failed.

## The profile

These are CPU seconds of real processes, summed over 40 builders and 120 s, of which 60 s had load.
There is one run of each scenario. The collector's assists are also in the other rows.

| | `sharded` | `sharded-hostile` | more |
|-|-|-|-|
| everything | 4,318 | 5,464 | 1,145 |
| the collector: workers and assists | 68 | 477 | 410 |
| the loop's steps | 330 | 529 | 199 |
| searches by ID, `records.Heights` | 0 | 179 | 179 |
| folds | 1,970 | 2,121 | 151 |
| handshakes | 2 | 108 | 106 |
| making and opening bequests | 0 | 100 | 100 |
| reading links | 247 | 299 | 52 |
| checking proofs | 664 | 531 | -133 |

Within the loop's steps:

| | `sharded` | `sharded-hostile` | what it repeats |
|-|-|-|-|
| `Backfill.Ask` | 3 | 37 | at every wake, the due cells of every builder whose export is near |
| `tendOrphans` | 0.3 | 28 | at every tick, the whole estate and its order |
| `issuer.heard` | 1.5 | 27 | at Beats, the search for each unvouched run, and its digest |
| `Folder.gather` | 29 | 54 | at every gathering, a pass over all covers |

The builders' counters show that they also held more:

| | `sharded` | `sharded-hostile` |
|-|-|-|
| bodies read, GB | 25 | 42 |
| a builder's pool, MB | 59 | 190 |
| the largest builder's memory, MB | 1,604 | 2,383 |
| links hung up | 569 | 28,840 |
| late pulls | 1,496 | 17,780 |
| builders shedding work | 1 | 33 |

**The profile mixes two phases.** Seven builders had their busiest 10 s under load, from about 42 s: folds 1.33 cores,
the loop 0.32, the rest 1.33. The other 33 had theirs from about 72 s, after the load: folds 0.65, the loop 0.25, the rest 2.08.
So much of "the rest" is the aftermath, and the profile can't say which part.

**A busy loop is mostly not running.** Those seven loops were in a step 81% of the time, and used 0.32 of a core,
on machines that were 89% busy. Nothing shows that the step of 394 ms was that much work.

## What changed

A search has up to 64 IDs. For each ID and each batch, the builder opened the batch's table and the batch's file, and
compared their dates. Reading the buckets took only 19 of the 179 seconds. `Index.Heights` now opens and checks each table once for all the IDs.

`BenchmarkAbsentItems` looks for 64 absent IDs in six batches, on a real file system of a busy machine:

| | ms, three runs | allocations | opens for each batch |
|-|-|-|-|
| one ID at a time | 3.77, 4.20, 4.44 | 8,128 | 128 |
| together | 0.40, 0.60, 0.45 | 1,263 | 2 |

That saves at most 160 of the 1,145 seconds, and less if searches are short, or if a faster desk is simply asked more.
Searches may well belong to the aftermath, in which case the p99 does not move.

## Wrong guesses

- That the collector's assists made the loop slow. They are 5 of its 529 seconds.
- That one function made `core.Wake` long. The largest excess in the loop is a sixth of the loop's whole excess.

## What to try next

None of these has been tried.

1. **Profile the load apart from the drain, and take a heap profile at 45 s.** The order below is a guess without them.
2. **Find what fills the heap.** The pool explains only 130 MB more. `growthPercent` lets a heap near its 1,300 MB grow by
   8 to 33% in place of 100%, which is 3 to 12 times the collections. That fits the sevenfold cost, and would be a loop:
   a late builder holds more, so it collects more, so it is later. One run with `GOGC=100` would test it. It is no cure, since builders are over 2 GB already.
3. **Keep a bequest's connection open.** While equivocators add to its estate, a builder dials each of the 39 others every four ticks.
   Those dials are 36 of the 39 seconds of outbound handshakes, and the heir pays again. Bequests cost about 200 seconds
   in all, for 1% of the relays. A will does not slow down when its builder sheds work. It keeps a twin's items from being lost, so it may be made cheaper but not dropped.
4. **Keep the loop's three lists between steps:** the due cells, the estate and the unvouched runs. Each is rebuilt at a cost that grows with lateness. They are 87 seconds together.
5. **Find why builders hang up fifty times as often.** Each relay that comes back costs a handshake.

## Questions for real machines

1. What fills a builder's heap under attack? 2. On crowded machines, does a lower priority for folds leave fewer pairs late, and does dropping synced pages make logs cheaper?
One machine can't say: it has no stolen time, and its free pages are warm. A quarter on 26 machines, in place of 32, makes every one crowded.
3. With floods held to their credit, does the attack still leave pairs late at the target's density? Patches and bequests grow with the builders, so this takes half of the size: 64 machines.
