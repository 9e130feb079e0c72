# Builders under siege

**The collapse is mended as far as half-size runs show, but the attack's first seconds still break the six ticks.** [The causes](#the-causes) come after a first look that missed them.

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

## The causes

At 4cefad0 the attack ran again, on 160 machines: a p99 of 4.69 ticks, and a builder at 3.6 GB. The builders' counters said more than their profiles.
Each had covered 3.0 million items, of which clients had sent 1.2. It held 485 MB of them, and had read 3 GB of bodies, against 0.4 when healthy.

We then counted, in the simulator at full size, what a builder carries by the origin's kind, and which fund pays for it. **Nearly all of the bytes came from 2% of the relays,** `flood` and `squat`.

1. **The ceiling was 2,500 items, and not 160.** [The exception for large networks](the-ceiling.md) never applied. We kept the high ceiling, since gateways need it.
2. **A builder's shared funds were far more than its cores could pay for.** Each of 16 shards had a reserve, and together those filled at 10 MB/s. Any silent origin could empty the store of arrears, which filled at 8 MB/s.
   And one segment that had been carried bought its origin a gateway's rate.
3. **A refused segment was asked for again at once,** of every builder that had announced it.
4. **One builder's want of 1.3 MB went into the patch that all 39 share.** Uplinks filled, those builders stopped exporting, and all the others asked for their honest feeds' segments.
5. **Wants never expired under attack.** Any new want kept all the earlier ones alive.
6. **After each block a builder took its mesh for lagging,** because a row's leftovers are mostly hostile. It then folded every export for 16 ticks.

**The missing invariant:** beyond a small reserve, an origin costs a builder only what it has earned, and that is checked before anything is fetched.

## What each change gained

Simulated: `sharded-hostile --target fast` on 160 machines, for the mean builder, in the attack's first 5 s and its second. One run each, and each row includes those above it.
From the third row on, the attack begins at 5 s and not at 15.

| | floods carried, MB/s | exports and patches read, MB/s | honest cells wanted, a second | patches, ms a second |
| --- | --- | --- | --- | --- |
| healthy | | 5.9 | 0 | 0 |
| as it was | 21.5, 10.1, and then 22 | 32, 17 | 2,027; 2,532 | 107, 203 |
| one reserve for old segments, arrears by past load, orders | 3.3, 0.7 | 31, 14 | 1,448; 1,786 | 114, 205 |
| a segment that few want is in no shared patch; one young reserve | 3.1 | 24 | 604 | 116 |
| wants expire by row; no shared patch fills the uplink | 3.0, 3.1 | 11, 11 | 39; 111 | 96, 101 |

The last row's run, of 20 s, kept the five promises with a p99 of 2.69 ticks and a worst of 5.43. It missed one bound: 0.16% `unconfirmed` outside repair, for 0.1%.
Three changes came after it. Cause 6 held in 75% of a quarter's ticks with ample builders, and in none of a later quarter's on shared machines. A bequest keeps its connection: handshakes had cost a real builder 0.045 core at full size, and now cost 0.016 at half size.
And a sharded relay stops old rows that their origin's past can't explain.

## A machine that stays crowded

Simulated: `sharded-quarter` on 32 machines. The worst machine loses over a third of its time, and two peers in place of four had not made room there.

| | `prover_busy` | `unconfirmed` | verdict |
| --- | --- | --- | --- |
| as it was | 566 | 794 | void, with 14 late pairs |
| stay at two peers until folds are under 1.5 times their price, and fold one in every other tick | 0 | 366 | pass |
| a like rule, and take only one peer | 0 | 296 | pass |
| the second row, unless an input awaits vouchers (2 ticks) | 61 | 393 | void |
| **the second row, unless an input asks for vouchers (3 ticks)** | 4 | 389 | pass: 0.096% refused, for 0.1% |

We kept the exception, since a censored relay's items depend on those folds. With 3 hostile builders of 10 and a hostile tenth on 30 machines, the p99 was 3.08 ticks without the rule and 3.07 with it.
With that hour's changes to bundling too, the quarter refuses 0.047%, and `stolen` passes. The margin is thin, and only one seed has run.

**A starved builder could be over three ticks behind, and ready.** It went by the wait of the last beat that it had read, and now adds the time for which the next is overdue.
Our first four forms of that made `builders-fall-behind-under-attack` worse: where all are starved, each concluded from beats of 3 s ago that it alone was short. So those beats must have been sent after it began to shed.

## On real machines

The questions, written first: what fills a builder's heap under attack; whether a lower priority for folds, or dropping synced pages, helps a crowded machine; and whether the attack still leaves pairs late
at the target's density. One machine can't say, since it has no stolen time and few builders.

All but the control are scratch builds, with the trial behind a switch, so their reports name no commit. Runs are in the order played, with 40 s of load in the first set and 45 in the second. A set's first run has cold memory. [The trial](results/low-priority-folds.patch) folds at a niceness of 10, or 5 at a builder, and drops synced pages.

| | cores stolen, mean machine | p99; with nothing apart | late pairs; more at short machines | `prover_busy` | a builder's cores; worst MB |
| --- | --- | --- | --- | --- | --- |
| **a quarter on only 27 machines,** before causes 5 and 6 were mended | | | | | |
| [hostile](results/crowded-quarter-hostile-1.json) | | 7.02; 7.09 | 37,675; 2,765 | 5,100 | 1.52; 976 |
| [healthy, with the trial](results/crowded-quarter-nice-1.json) | | 3.28; 3.38 | 5; 57 | 233 | 1.26; 641 |
| [healthy](results/crowded-quarter-1.json) | | 3.10; 3.65 | 0; 92 | 3,003 | 1.24; 648 |
| [hostile, with the trial](results/crowded-quarter-hostile-nice-1.json) | | 5.82; 6.21 | 8,246; 8,771 | 4,640 | 1.64; 1,097 |
| **a half on 64,** with all but the relays' rule on old rows | | | | | |
| [hostile, with the trial](results/sharded-half-hostile-nice-1.json) | 0.81 | 4.68; 5.66 | 6,884; 48,244 | 11,207 | 1.96; 1,472 |
| [hostile](results/sharded-half-hostile-1.json) | 0.55 | 4.16; 4.71 | 2,695; 9,035 | 6,727 | 1.82; 1,683 |
| [healthy](results/sharded-half-1.json) | 0.70 | 2.82; 3.64 | 0; 15,112 | 2,003 | 1.43; 1,074 |
| [ca3703d](results/sharded-half-control-1.json) | 0.50 | 2.94 | 95 | 433 | 1.22; 845 |

**The attack no longer feeds on itself.** Every pair was covered, and every honest item included in time. The p99 of each second peaked at 6.0 ticks, two seconds in, and was under 4 from the seventh.
In those first seconds every relay took its whole reserve of old rows, which is why relays now stop them. That rule has not run on real machines. Four answers took just over 2 s, and 2.6% were `unconfirmed`.

**The heap** under attack is 512 MB live: bodies 130, proofs 71, the lab's delay line 36, the stream's events 32. The collector takes 0.02 core, where it took 0.2 to 0.35 at full size.

**Neither trial stays.** Whichever of a pair ran first was worse, so the priority showed no gain beyond the machines' noise. It would also put honest folds behind any other process. Dropping pages left the replicas' cost as it was: 10.6 s against 10.8.

**The healthy run is still worse than ca3703d.** Its one builder that shed was on a machine that lost 4.1 of its 8 cores. In the control that machine lost 1.8, and held no builder. So the late pairs compare badly, but the cores don't: a builder still takes 0.21 more.
No part of that is over 0.03 but the loop, which is flat.

## Wrong guesses of the second look

- That the simulator does not show the collapse. It shows the bytes and the full uplinks. It lacks the collector, and the attackers' own CPU: a flooder takes 0.6 to 0.9 core from its neighbours.
- That the collector, the loop's lists or the hang-ups were causes. The first two followed from the flood. In the simulator all the hang-ups are of hostile diallers.
- That rivals kept builders from opening their feeds' rows. Over 90 of a shard's 100 claims opened.
- That a small scenario could guard this. The audit does not bound the bytes between builders, so 128 relays passed while builders read 60 MB/s. The guards are unit tests, in `credit/siege_test.go`, `backfill` and `builder`.

## What to try next

1. A bound in the audit on the bytes between builders.
2. Under attack the aggregate's fold takes 0.16 core in place of 0.04, and patches 0.09. Rivals could stay out of the aggregate, since bequests carry them.
3. A Have could say which cells are large. A builder still fetches one of each flooder's before it knows.
4. `sharded-long-cut` has not run under these rules. At a quarter of its size it passed 35 GB, before and after them, and we stopped it. That is probably the attackers' own segments, under the high ceiling.
5. [Bug 410](bugs/bug-410-unheard-relays-flood-once.md).
