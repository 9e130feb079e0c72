# Closing the gap to ca3703d

**Problem.** At full size on real machines, the code with replicas and vouchers left [13,000 to 190,000 pairs late](real-machines-again.md), where ca3703d beside it left none.
A builder took 1.96 cores against 1.36, and a relay 0.039 without its prover against 0.029. [The first look](the-gap-to-ca3703d.md) blamed the vouchers.
They were a part, and **the gap in CPU is now halved, but real machines still have more late pairs than ca3703d. In the simulator most of the gain came from elsewhere: a relay on a crowded machine now gives up half of its peers.**

## The roofline

There are about 3,400 segments in a tick, and each needs 14 vouchers of 16 bytes. On those machines a message cost a builder's loop about 54 µs, and about as much again in system calls and wake-ups. Copying a voucher costs tens of nanoseconds.

| in a tick | floor | f369974 | now |
| --- | --- | --- | --- |
| `Vouchers` into a relay | 1 | 19.7 | 5.5, of which 2 are from its builder |
| `Vouchers` from a builder to the others | 39 | 360 | 164, of which 39 share a write with a Beat |
| `Vouchers` from a builder to its feeds | 85 | 542 | 181, of which up to 100 do |
| a builder's wakes | 4 | 12 | 4 |
| a builder's events | | 1,197 | 946 |
| vouchers into a builder | 1,200 | about 25,000 | about 23,000 |
| proofs that a builder syncs | 40 | 67 | 67 |

These are simulated, from `--trace` of one builder and two relays in the run below, in which four builders are short of cores. The vouchers themselves stay twenty times their floor, since the routes through peers are what lets a relay outlast its builder.

## What each change gained

`sharded` on 128 simulated machines of 8 cores, with 12 s of load, one run each. Each row includes those above it, but for the indented ones. Late pairs include those that were apart.

| | late pairs | `prover_busy` | `unconfirmed` | p99 with nothing apart, ticks | most feeds | a builder's cores | pairs apart | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f369974 | 1,021 | 383 | 1,584 | 3.73 | 128 | 1.82 | 18.8% | void |
| vouchers ride, and feeds hold their peers' | 1,060 | 399 | 1,774 | 3.73 | 127 | 1.79 | 18.8% | void |
| a relay takes two peers once folds take 2.5 times their price | 0 | 34 | 855 | 3.38 | 119 | 1.74 | 12.4% | void |
| &emsp;and a gathering of replicas has 2 proofs, not 8 | 1 | 0 | 1,698 | 3.36 | 120 | 1.72 | 12.4% | void |
| &emsp;at 1.75 times | 6 | 34 | 536 | 3.27 | 108 | 1.71 | 8.6% | pass |
| **at twice their price** | 12 | 34 | 705 | 3.38 | 108 | 1.77 | 9.3% | fails by 7 late pairs |

The last four rows also have the tables and other work of the same hour, such as pieces dealt in turns. The last three fold one peer after a fold that overran. The last has [bugs 230](bugs/bug-230-far-from-every-builder.md) and [241](bugs/bug-241-old-items-are-told-as-replicated-late.md) mended.
Its late pairs are all at one builder that loses 30% of its time to its host, and whose loop is never idle. We kept 2, where a fold already counts as short of CPU, and did not fit 1.75 to this run. Real folds took 1.6 times their price on average, so at 1.75 most relays would stop taking four peers.

The simulator can't see three smaller changes. These are their costs before, in the real profiles, for each builder.

| change | cores before |
| --- | --- |
| The courier counts in tables by relay, in place of two maps | 0.028 of the loop's 0.22 |
| The jury and its words are tables, in place of maps, and are walked at 4 wakes in place of 12 | 0.031 of it: `Unsurveyed`, `Unsure` and each tick's count |
| A group of replicas no longer syncs the folder above too | one of two syncs in each voucher's path |

## Vouchers

Only the vouchers that a relay needs get a message of their own. The rest ride with a Beat or with those, and a feed holds its peers' until one says that it awaits them: at the age of two ticks.
A relay whose builder has failed it keeps one express route, through the peer that served it last.

| 1,000 relays, ample simulated machines, 3 of 10 builders | `replicated` before, p50 / p99 ms | after | `unconfirmed` |
| --- | --- | --- | --- |
| withhold all vouchers | 979 / 1,442 | 988 / 1,466 | 0 and 0 |
| are killed | 1,043 / 1,599 | 1,041 / 1,590 | 9 and 9 |

No timer is on the healthy path. A builder sends a batch in the step that hears of the export's sync, and the relay's builder passes it on in the step that reads the fourteenth. So the nearest third of the builders decide.
With aligned ticks, a quarter on real machines had a p99 wait of 935 ms, and `replicated` at 1,067.

**The first version failed under stress.** It made every route of a failed relay express, and allowed 8 batches in a tick on each link. On machines 1.3 times slower, where ten builders shed, builders sent each other 394 batches in a tick against 369 before.
Now one route is express, and all links share 80 batches.

## Why feeds fill to 128

A builder on a crowded machine sheds until it exports nothing. Its hundred feeds' items then take the mesh, their vouchers are overdue, and they try other builders, which keep them since nobody nearer exports them.
The others also gather those segments under 27 more proofs in a tick, and patch each other. On the real machines the 128 was a passing peak: the mean was 100, and the prover's 0.14 core more was patches (0.07) and larger exports (0.07).
So the cure was to leave the builder its cores. It shares a machine with 20 relays, half of whose work is their peers' proofs, and in shards those are only an item's second way.

**The price.** While a machine is crowded its relays take two peers and not four, so the mesh is slower through them. `tidewater_healthy_peers{use="input"}` shows how many do. A network of one shard keeps all of its inputs. The mesh matters most under attack, so we ran a quarter on 32 simulated machines with 3 hostile builders and a hostile tenth of the relays, for 14 s.
Without the rule and with it, the worst wait was 5.08 and 4.76 ticks, and `prover_busy` 1,028 and 502. We did not run that at full size.

`seed-3045076-starved-relays-are-late` began to fail when the vouchers' timing changed: 15 of 972 pairs were late, by missing an export by tens of milliseconds. We tried two cures on four seeds, whose p99 was 6.67, 6.03, 5.89 and 6.39 ticks.
To accept nothing between a fold that overran and the next gave 5.94, 5.66, 5.72 and 6.18. To fold one peer after such a fold gave 6.23, 5.74, 5.83 and 6.27, and refuses nobody, so we took that. The scenario stays near its bound.

## On real machines the gap in CPU is halved, and the rest is still open

These are the second run of 54d6f770 and the run of ca3703d before it, on one bad set of 128 machines. Hosts took 0.64 core from the mean machine in ours, and 0.44 in the control's.

| | b30d4cf and its control, earlier | 54d6f770 and its control |
| --- | --- | --- |
| a builder's cores | 1.96, 1.36 | 1.83, 1.51 |
| its loop | 0.22, 0.08 | 0.17, 0.09 |
| a relay's cores without its prover | 0.039, 0.029 | 0.035, 0.031 |
| late pairs, with nothing apart | 13,121 and 192,230; 0 | about 23,000 and 70,000; 3,640 |
| `prover_busy` | | 8,996, 4,169 |
| `unconfirmed` | | 7,010, none possible |
| relays' inputs when the load ended, of 16,000 | 16,000 | 13,444 |

Three builders' machines had 58,000 of the 70,000 late pairs. The worst lost 3.45 cores to its host, where the control's worst lost 2.4.
The profiles put a builder's 0.32 core more in four places: the loop 0.08, replicas 0.075, patches 0.07, and links 0.03.
A wake has 0.024 of the loop's: gathering replicas 0.008, reviewing them 0.005, and pledges 0.004. The courier has 0.02. Nearly all of that is cache misses, and no line has over 0.003, so we changed none.
Over half of the replicas' cost is the kernel's copy into its page cache. Direct writes are the next thing to try, and need aligned frames.

### All six runs of 54d6f77

They ran in this order on that set, and the second is ca3703d. Clocks differed by up to 71 ms. 54d6f77 dealt pieces [in turns](pieces-in-turns.md), which has since been undone. Misses are in bold.

| | [sharded](results/sharded-17.json) | [the control](results/sharded-18.json) | [sharded again](results/sharded-19.json) | [faults](results/sharded-faults-3.json) | [hostile builders](results/sharded-hostile-builders-2.json) | [hostile relays](results/sharded-hostile-5.json) |
| --- | --- | --- | --- | --- | --- | --- |
| verdict | void | fail | void | fail | void | fail |
| machines short at some time | 60 | not judged | 60 | 77 | 34 | 37 |
| pairs apart for that | 17.0% | | 18.7% | 20.3% | 7.6% | 7.1% |
| wait, p50 / p99, ticks | 1.88 / 3.35 | 1.74 / 3.27 | 1.86 / 3.17 | 1.94 / 3.81 | 2.05 / 3.97 | 2.45 / **12.43** |
| p99 with nothing apart | 3.72 | 3.27 | 4.08 | 4.45 | 4.35 | 12.33 |
| worst | **11.67** | **10.74** | **6.19** | **9.62** | **11.61** | **never** |
| pairs later than six ticks | **3,542** | **3,640** | **4** | **5,168** | **23,909** | **1,844,001, and 48,136 never covered** |
| more at short machines | 19,344 | | 70,409 | 48,804 | 16,450 | 162,842 |
| `logged`, p99, ms | 31 | 78 | 26 | 30 | 28 | 43 |
| `replicated`, p50 / p99, ms | 1,070 / 1,804 | | 1,061 / 1,737 | 1,128 / never | 1,241 / never | 1,413 / never |
| `unconfirmed` | 0.41% | | 0.16% | **8.97%** | **2.75%** | **22.3%** |
| refused, as judged | **0.19%** | **0.32%** | 0.083% | 0.002% | 0.000% | 0.017% |
| answers later than 2 s | 0 | 0 | 0 | 0 | **1** | **4** |
| accepted and not included | 0 | 0 | 0 | 145, expired | 121, all at hostile relays | 30,613 at hostile relays, and **4 others** |
| included over two blocks late | 0 | 0 | 0 | 0 | 0 | **2,449** |
| a relay's worst MB/s in / out | 1.85 / 2.51 | 1.66 / 2.46 | 1.82 / 2.58 | 1.97 / 2.90 | 1.85 / 18.7 | 2.69 / 21.1 |
| the mean relay's cores, with / without its prover | 0.123 / 0.036 | 0.124 / 0.031 | 0.123 / 0.035 | 0.124 / 0.038 | 0.123 / 0.036 | 0.125 / 0.040 |
| a builder's cores, mean / worst | 1.85 / **2.25** | 1.51 / 1.78 | 1.83 / **2.30** | 2.05 / 3.16 | 2.22 / 2.76 | 2.34 / 3.33 |

With faults and with hostile builders, a few builders were also over 2 cores before the trouble began. The second of those is void because 3 builders were on short machines while 11 more were hostile.
The run with faults broke promise 2 as it was then judged, for 583 items that stayed `undecided`: [bug 365](bugs/bug-365-each-search-read-a-whole-batch.md). Among hostile relays, a builder was twice not ready with no excuse.

## Not done

- **`sharded-quarter` on 32 simulated machines.** It is still void, with 17% of its pairs apart. On its short machines 1,344 requests are refused, where about 3,000 were, and 40 pairs are late. `stolen` passes there.
  The quarter passes if every relay always takes two peers. But the target has four, and with two a full-size run beside 12 hostile builders broke the six ticks.
- **Fewer proofs in replicas.** The trial above cut them from 70 to 46 in a tick, saved 0.02 core, and doubled `unconfirmed`. To have only 27 builders sync each export at once would save 3 MB/s of 16, by arithmetic.
- **One event for each sync.** It would save about 20 of a builder's 946 events, since only a gathering's replicas share a sync.
- **Fewer standing routes.** Four peers in place of eight would save about 0.01 core at a builder, by the profile, and let 12 hostile builders take the first answers of 1.5 to 4% of the relays.
- **`Tally.Unsurveyed` still walks the jury,** now a table. To cache its answer would change what a builder may vote on.

## Our wrong guesses

- That fewer messages would show in the late pairs. The simulator charges the loop for each voucher's bytes, and those hardly changed.
- That folding fewer peers sooner would do. In the quarter, to begin at 1.5 times the price took `prover_busy` from 984 to 938. To stop reading and checking their proofs took it to 496.
