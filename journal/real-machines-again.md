# Do the builders' copies and the budget for repair hold on real machines?

**The question, written before any machine was started.** [dc2b026 collapsed](collapse.md) on real machines after passing in the simulator, and 32 cores hold only 140 relays.
With the second copy at the builders, post-quantum vouchers and one budget for repair:

1. Does a builder with 100 real feeds, which now syncs and vouches for all that it covers, stay within two cores, and does every pair keep six ticks?
2. How long does `replicated` take with real syncs and real stolen time, and how many answers end `unconfirmed`?
3. Does a launch of a thousand relays end, now that it waits for every one of them?

`sharded-quarter` has as many feeds at each builder as the target, so 32 machines of 8 cores are the fewest that can tell. Only full size has 39 exports into each builder, so that comes after, if the quarter holds.
Each set of machines is taken as it comes, with default settings, and plays a control.

## A quarter, on 32 machines

One run each, in this order, on one set. These machines were about 1.4 times slower than those of the collapse.

| | commit | p99 wait, ticks | late pairs, nothing apart | `prover_busy` | `unconfirmed` | a relay's cores without its prover |
| --- | --- | --- | --- | --- | --- | --- |
| [sharded-quarter](results/sharded-quarter-1.json), void | 60dd530 | 5.74 | 16,286 | 6,010 | 17,460 | 0.047 |
| [the control](results/sharded-quarter-control-1.json), failed | dc2b026 | 9.43 | 183,219 | 7,312 | 3,223 | 0.054 |
| [stolen](results/stolen-1.json), failed | 60dd530 | infinite | 643,823, some never covered | 134,186 | 78,180 | 0.050 |

The launch ended, and builders stayed under two cores. Late pairs were a tenth of the control's, and nearly all at two builders whose machines were 90% busy, so that their loops waited for a core.
Four machines lost 20 to 43% of their time to their hosts, and had nearly all of the `prover_busy`.

**`stolen` collapsed, and the lab's own clients were part of it.** They proved each retry again, failed over only to relays of the same short machine, and retried past an item's least lifetime. Hosts also stole 15% on top of the scenario's share.

What these runs changed: the clients' retries; the probe, which had timed a fresh machine's first touch of its memory; a builder's loop, which now reads other builders before its feeds; shedding, which had muted exports for 20 to 32 s
after each want of cores; the wait for vouchers, from 1.75 s to 1.9; and the lab's estimate of a builder, from 0.8 core to 2.

## Full size

**The question, written before the machines were started.** The quarter did not collapse, but it has 9 exports into a builder where the target has 39, and 10 builders' vouchers where the target has 40.
Does `sharded` leave no pair uncovered on 128 machines as they come, and how do its late pairs and refusals compare with ca3703d's on the same machines? The order is this commit, ca3703d, this commit.

Both runs of b30d4cf fail, and the control passes. In all three, every accepted item reached every builder and was included once. Misses are in bold.
The control acknowledges on one disk, and has none of the later safeguards for final batches. The machines' clocks differed by up to 130 ms.

| | bound | b30d4cf, [first](results/sharded-14.json) | ca3703d, [control](results/sharded-15.json) | b30d4cf, [second](results/sharded-16.json) |
| --- | --- | --- | --- | --- |
| cores stolen from the mean machine | | 0.27 | 0.11 | 0.40 |
| machines that were [short](../docs/concessions.md) at some time | | 11 | not judged | 34 |
| wait, p99, in ticks | 4 | 3.30 | 2.61 | 3.90 |
| the same, with short machines' pairs counted too | | 3.48 | 2.61 | 5.01 |
| pairs later than 6 ticks, of 48 million | 0 | **389** | 0 | **15,996** |
| more of those at short machines | | 12,732 | | 176,234 |
| send to `logged`, p99, ms | 500 | 37 | 23 | 37 |
| send to `replicated`, median and p99, ms | | 1,061; 1,773 | | 1,171; over 1% `unconfirmed` |
| requests for `replicated` that ended `unconfirmed` | | 0.34% | | 1.6% |
| refused, with `unconfirmed`, at machines that were not short | 0.1% | **0.19%** | 0.013% | **0.91%** |
| answers later than 2 s | 0 | 0 | 0 | **3** |
| MB/s from peers, worst relay and 10 s | 1.9 | **1.902** | 1.68 | **2.03** |
| MB/s to peers, likewise | 3.1 | 2.51 | 2.39 | 2.46 |
| the mean relay's cores, with its prover | 0.13 | **0.132** | 0.124 | **just over 0.13** |
| a relay's memory, worst MB | 128 | 109 | 103 | 109 |
| MB/s into a builder, worst | 45 | 35 | 28 | 38 |
| a builder's cores, mean and worst | 2 | 1.96; **2.39** | 1.36; 1.58 | 2.08; **2.66** |

**The collapse is gone, and the gap to ca3703d is not.** No pair was left uncovered, where dc2b026 had left some in both of its runs on other machines.
But the control passed with no late pair, and this commit had 13,121 and 192,230. The control had the quietest two minutes: 0.11 core stolen from the mean machine, against 0.27 and 0.40.
Part of that may be our own doing, since a busier machine has more to steal. Apart from steal, the mean machine was busy for 5.7 cores against 5.0.

These are the profiles of builders 10 to 39 in the first two runs, in cores for each builder. Rows that are indented are part of the one above.

| | b30d4cf | ca3703d | |
| --- | --- | --- | --- |
| all | 1.90 | 1.32 | |
| the prover | 1.07 | 0.93 | probably repair: feeds filled to 128, where the control's stayed at 100 |
| the loop | 0.22 | 0.08 | |
| &emsp;taking other builders' vouchers | 0.03 | | `courier.take` |
| &emsp;`Tally.Unsurveyed` | 0.02 | | it still walks all 4,000 relays |
| reading and writing links | 0.17 | 0.10 | vouchers: many small messages |
| syncing replicas | 0.07 | | |
| dealing pieces | 0.06 | | each batch still goes out 80 times over |

No one cause is over a quarter of the 0.58 core. A relay takes 0.039 core without its prover against 0.029, which is 0.3 core on each machine.

**Our wrong guess** was that the relays' copies were most of what relays had gained since ca3703d. Deleting them gave back about a third, and the vouchers that now pass through every peer cost much of that again.
[The gap](the-gap-to-ca3703d.md) has what to try next. The scenarios with faults and attacks were not run at this size, since the healthy one still fails.
