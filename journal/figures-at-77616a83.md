# The figures at 77616a83

This was docs/performance.md before it was cut to one commit's figures. Each section names its own commit or method.

Unless it says otherwise, every figure uses the stand-in prover at the `rated` profile, which is 200 times faster than a published prover on one core.
A tick is 500 ms. The *wait* runs from when a client meant to send an item until a builder has its body and a verified proof, over all (item, builder) pairs.

## Full size, on real machines

[`sharded.toml`](../scenarios/sharded.toml) has 4,000 relays in 16 shards, 40 builders, and 20,000 items/s for 60 s, over round trips of 20 to 200 ms.
`-faults` kills a third of the relays and 4 builders. `-hostile-builders` has 12 hostile builders and a hostile tenth of the relays. `-hostile` has 12% of the relays hostile.

They ran as real processes on rented virtual machines of 8 cores, taken as they came. Their speeds differ by up to a factor of two, their hosts steal time, and their clocks were up to 60 ms off.
Pairs at [short machines](../docs/scenarios.md#machines-as-they-come) are counted *apart*, and too many of those make a run *void*. **No run below passes.** All kept promises 1, 2 and 4.

Nodes had 45 s before the load, since a launch at this size takes 16 to 26 s. Until its first batch, nearly every request for `replicated` ends `unconfirmed` ([bug 240](bugs/bug-240-too-many-unconfirmed.md)).

### Healthy

These have 160 machines, one for each builder, `--target fast`, and wallets that resend. Each ran once. [The journal](full-size-passes.md) has every run, and says where the time went.
The wallets share their first relay's machine, and most late answers are of their second tries from a machine that was short.

| run | commit | stolen from the mean machine | verdict | p99, worst | p99 with nothing apart, of 2 | late pairs | late answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [sharded-10s-7](results/sharded-10s-7.json) | e8a91f4 | 6% | void | 2.01, 5.23 | 2.27 | 0 | 1 |
| [sharded-10s-6](results/sharded-10s-6.json) | 0510e68 | 15% | void | 2.87, 13.59 | 3.34 | 5,876 | 988 |
| [sharded-1s-3](results/sharded-1s-3.json) | 3ebabb9 | 8% | void | 1.89, 11.36 | 2.11 | 0 | 549 |
| [sharded-1s-quiet-1](../docs/results/sharded-1s-quiet-1.json), with the quiet mesh | d11e798 | 13% | void | 2.16, 5.47 | 2.42 | 0 | 5 |

The first kept the five promises as they are judged. Its one late answer was at a short machine.

| | bound | sharded-10s-7 | sharded-1s-3 | sharded-1s-quiet-1 |
| --- | --- | --- | --- | --- |
| pairs apart | 10% | **17%** | **25%** | **36%** |
| send to `logged`, median and p99, ms | p99 100 | 6; 67 | 5; 56 | 5; **122** |
| send to `replicated`, likewise | p99 1,250 | 702; 1,141 | 696; 1,068 | 715; 1,211 |
| items that stayed refused | 0.1% | 0.004% | 0.0002% | 0.001% |
| MB/s into a relay: mean; worst relay and 10 s | 0.8, or 0.9 with 1 s blocks; 1.9 | **1.46; 1.98** | **1.35;** 1.75 | 0.72; 1.66 |
| MB/s out of a relay, worst | 3.1 | **3.12** | 2.20 | 2.05 |
| the mean relay's cores, with its prover | 0.13, and the aim is 0.10 | 0.129 | 0.124 | 0.104 |
| a relay's memory, worst MB | 128 | 119 | 116 | 111 |
| MB/s into a builder from relays, worst | 45 | 34 | 35 | 36 |
| a builder's cores, mean and worst | 4 | 2.99; 3.65 | 2.62; 3.14 | 2.85; 3.43 |
| a builder's consensus, worst: copies of what was decided; MB/s | 4; 4 | 1.9; 1.2 | 2.2; 2.0 | 2.3; 2.2 |

**One mesh** with eight peers ran once, with 1,000 relays and 10 builders on 80 of the badly robbed machines, at the whole rate. Its wallets did not resend.

| run | commit | verdict | p99, worst; the bound on p99 is 4 | missed |
| --- | --- | --- | --- | --- |
| [quarter-3](../docs/results/quarter-3.json) | d11e798 | void | 4.10, 8.33 | promise 3 (2,280 pairs, and 179,951 more at short machines), promise 5 (1), 4% refused, 8% `unconfirmed`, bytes into 76 relays |

### The time to `final`

The clock runs from the intended send until a wallet hears `final`. These are medians and p99s in ms, on real processes with round trips of 20 to 200 ms. [The journal](time-to-final.md) has each stage's floor.

| stage | `final-local.toml`: 7 builders and 500 ms blocks; medians | sharded-1s-3 | [sharded-1s-faults-1](results/sharded-1s-faults-1.json), at bd8b712 | [sharded-10s-4](results/sharded-10s-4.json) |
| --- | --- | --- | --- | --- |
| to half of the builders | 459 | 609; 1,076 | 643; 10,785 | 613; 1,139 |
| to its batch's date | 277 | 710; 1,345 | 702; 1,418 | 6,528; 12,524 |
| to decided | 229 | 369; 536 | 378; 1,157 | 1,015; 1,128 |
| to witnessed at a builder | 302 | 445; 572 | 511; 686 | 2,789; 2,989 |
| to the wallet | 134 | 167; 258 | 161; 1,021 | 165; 408 |
| **all** | 1,439; 1,874 | **2,326; 3,278** | 2,445; **15,256** | 10,918; 17,280 |
| the aim | 1,500; 2,500 | 2,000; 3,000 | p99 5,000 | |

`final-local.toml` passed three times in a row on one quiet machine, and the table has the middle run. **Both aims at full size are missed.** The run with faults was void, and broke promises 3 and 5. Its items waited for a relay that would take them.

| others' published times | | what is timed |
| --- | --- | --- |
| Aptos (Zaptos, arXiv 2501.10612) | under 1 s at 20,000 a second | from a client's send, with 100 validators worldwide |
| Monad (its documentation) | 0.8 s | from a block's proposal |
| Sui (its documentation) | 0.4 to 0.6 s | commit, and settlement |
| Solana's Alpenglow (SIMD-326) | 0.1 to 0.15 s | a block's finality, simulated |

Only the first is a wallet's time, and we did not repeat any. From a batch's date, Tidewater takes 0.7 s on one machine and 1 s at full size. None of the others waits for a tick in which to prove, or for relays to keep pieces and witness the batch.

### With faults, and with hostile nodes

These ran once each on the machines of sharded-10s-7. Their wallets did not resend. [The journal](faults-at-full-size.md) has the earlier runs.

| run | commit | verdict | bound on p99, ticks | p99, worst | p99 with nothing apart | pairs over 6 ticks; more at short machines | also missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [sharded-faults-fast-6](results/sharded-faults-fast-6.json) | e8a91f4 | void | 2.5 | 1.98, 4.66 | 2.28 | 0; 191 | promise 3, since 5 relays took up to 10.9 s to return |
| [sharded-hostile-builders-fast-6](results/sharded-hostile-builders-fast-6.json) | e8a91f4 | void | 3.5 | 3.15, 6.97 | 3.24 | 34; 114 | 0.6% `unconfirmed` outside repair |
| [sharded-hostile-fast-5](results/sharded-hostile-fast-5.json) | e8a91f4 | void | 3.5 | 4.19, never | 4.26 | 3,598; 3,917 | p99, 1.2% `unconfirmed` |

On 128 machines, which builders share with relays, [a healthy run](past-runs.md#full-size-at-8a60a6c) of 8a60a6c had 195,683 late pairs.

To repeat a run, give the first command on each machine, and the second on all their records.

```sh
tidewater run scenarios/sharded-10s.toml --hosts "$HOSTS" --cores 8 --index "$I" --start "$T" --warm-up 45s --record "$I.record"
tidewater audit *.record --report sharded.json --html sharded.html --details sharded.txt
```

## 100,000 items a second

**This target is missed.** [`large.toml`](../scenarios/large.toml) has half of its items in bundles, and 11,300 a second at its busiest relay.
The newest real run is [`large-on-8-cores.toml`](../scenarios/large-on-8-cores.toml) at half of its rate: 4,000 relays and 40 builders on 160 machines of 8 cores, with at most 500 single items a second at a relay. The others had 1,000 relays and at most 900, on 135 machines. Their clients forged their proofs, to leave the cores to the nodes.
The highest rate that has kept the five promises is 25,000 a second. At 100,000 the last run kept the first four. Gateways ran out of cores first. [The journal](large-on-real-machines.md) has the rest.

| run | commit | items/s | verdict | p99, worst | missed |
| --- | --- | --- | --- | --- | --- |
| [large-50k-3](../docs/results/large-50k-3.json) | e8a91f4 | 50,000 | void | 2.76, 7.01 | promise 5 (8,215 items answered late, to the clients on four machines), 0.2% refused, `logged`. 13% of the pairs were apart, and no pair was late |
| [large-100k-2](results/large-100k-2.json) | c02a72b | 100,000 | fail | 3.41, 8.16 | promise 5 (366 items answered late), 4,255 `logged` items overtaken, 8.9% refused, and four more bounds. 28% of the pairs were apart, and 8,053 of those late |
| [large-25k-1](../docs/results/large-25k-1.json) | 2cf83c1 | 25,000 | void | 2.42, 8.41 | 1.7% refused. 40% of the pairs were apart, and none of them late |

These are **simulated**, at full size and rate. The bound on p99 is 3 ticks when healthy.

| run | commit | load | verdict | p99, worst | missed |
| --- | --- | --- | --- | --- | --- |
| [simulated-large-3](results/simulated-large-3.json) | 8a60a6c | 60 s | pass | 2.38, 4.73 | nothing. It refused 0.037% |
| [simulated-large-faults-2](results/simulated-large-faults-2.json) | 903b9c5 | 60 s, a third dead | fail | 3.22, 6.32 | promise 3, by one segment at one builder: 703 pairs ([bug 546](bugs/bug-546-two-missed-exports.md)). It refused 0.092% |

## Real processes on one machine

These have no delay between nodes. [experiments/](../experiments/README.md) has the commands for a gateway and for the chain.

**[Bundles](bundles.md),** from `experiments/gateway/users`, on five cores. Each figure is one sample.

| items | upload | the client's proving: wall, CPU | `logged` | `replicated` |
| --- | --- | --- | --- | --- |
| 2 | 132 KB | 0.06 s, 0.06 s | 7 ms | 0.28 s |
| 100 | 161 KB | 0.44 s, 0.64 s | 4 ms | 0.54 s |
| 1,000 | 431 KB | 2.1 s, 5.4 s | 22 ms | 0.19 s |

**[A gateway](gateways.md)** should take 4,000 single items a second. **That is missed** with the `rated` prover. [The guide](../docs/operations.md) has its runs of 15 minutes. Here it logs every proof, and each row is one run, whose clients and other nodes shared the gateway's machine.
Those on five cores lasted 15 s, with four relays, a builder, and clients that forge their proofs.

| offered to one relay, a second | prover | machine | accepted | `logged`, p99 | its cores |
| --- | --- | --- | --- | --- | --- |
| 2,000 single items (`gateway.toml`) | `rated` | 32 quiet cores | all after the first 10 s: it [passes](results/gateway-1.json), with a p99 wait of 2.59 ticks | 777 ms | 15 |
| 3,000 single items | `rated` | 32 quiet cores | [87%](results/gateway-3000-1.json), as much as its disk could take | 795 ms | 20 |
| 3,000 single items | `free` | five cores | all | 101 ms | 2.0 |
| 4,000 single items | `free` | eight busy cores | 1,990, and it refused the rest | 1.5 s | |
| 25,000, in bundles of 1,000 | `rated` | five cores | all | 181 ms | 0.84 |

**[The chain at 100,000 items/s](the-chain-keeps-up.md)** ran for 66 s with 4 builders, 16 relays, the `free` prover, forged bundles and folders in memory. Every covered item became final.
These runs dealt a batch's pieces faster than builders now do, so today `final` comes later, by up to 3 s with blocks of 10 s.

| blocks | shards | covered to `final`, p50 / p99, in each run | refused | `unconfirmed` |
| --- | --- | --- | --- | --- |
| 2 s | 4 | 3.9 / 5.5 s; 4.0 / 5.4 s | 0; 0 | 0.3%; 0.3% |
| 2 s | 8 | 4.0 / 8.5 s | 0 | 0.3% |
| 10 s | 4 | 10.7 / 17.0 s; 13.7 / 21.7 s | 0.07%; 5.6% | 2.8%; 14% |
| 10 s | 8 | 10.7 / 28.6 s | 0.7% | 2.5% |

**[A wiped builder](fetching-ahead.md)** had all of 210 small batches 14 s after its start, in one run with round trips of 20 to 200 ms.

## Through a proxy, with each client

These are from `experiments/clients/run`: real processes behind [HAProxy](../deploy/haproxy.cfg), on three cores of a busy machine, with no delay between nodes. [The journal](clients.md) has more.
Times in milliseconds are medians of 7 or 21 calls, and ranges are over three or more runs.

| call | curl | Go | Python |
| --- | --- | --- | --- |
| the fee estimate | 0.3 ms | 0.2 ms | 1.4 ms |
| fates at a builder: 1; 1,000 | 0.4; 11 ms | 0.5; 13 ms | 1.5; 18 ms |
| fates of unknown items at a relay: 1; 1,000 | 1.2; 40 ms | 1.2; 25 ms | 2.2; 27 ms |
| a page of the pool: 10; 5,000 | 0.2; 26 ms | 0.5; 93 ms | 7 (an account with none); 61 ms |
| signing and proving 1 item | | 0.6 to 4 ms | 24 to 41 ms |
| signing, proving and folding 5,000 | | 9.8 to 10.2 s | 11.3 to 12.3 s |
| a bundle, until it is replicated: 2; 1,000 | 0.3 to 0.6 s for either | 0.3 to 0.5; 0.2 to 0.6 s | 0.2 to 0.6; 0.3 to 0.5 s |
| 1 item, until it is final, with 2 s blocks and before news went at once | 3.9 to 4.3 s | 4.0 s | 2.9 to 4.4 s |
| 5,000 in order, until they are final; the aim is 15 s and 5 MB | 8.0 s, once | 5.9 to 7.6 s, 2.2 MB | 5.8 to 6.6 s, 2.2 MB |
| the same, if the proxy goes round robin | **21 to 25 s,** twice, with `--retry` | 8.1 to 14.1 s, up to 3.9 MB | 7.8 to 12.3 s, up to 3.9 MB |

**Subscribers** should get each body within 500 ms of its coverage, at p99. Here three in Go and one in Python read for 10 s, while a fifth stalls.
In one run at 20,000 items/s, curl had its first byte after 0.7 ms, with a filter that passed nothing or all, and read the whole 6.0 MB/s.
The network has 8 relays, one builder, the `free` prover and forged bundles. The larger runs could use any of the machine's 32 cores, all of which were busy.

| items/s | runs | p99 in Go | p99 in Python, and its cores | the builder's cores, with no subscriber and with five |
| --- | --- | --- | --- | --- |
| 20,000 | 1 | 9 to 13 ms | 22 ms; 0.04 | 0.14; 0.17 |
| 100,000 | 3 | 38 to 111 ms | 218 to 435 ms; 0.2 | 0.61 to 0.67; 0.63 to 0.73 |

## Fates and lookups

`POST /v1/fates` on real processes: 4 relays and 4 builders share three cores, and one client makes call after call about new IDs. Times are p50 and p99, from `experiments/fates`.

| items in a call | builder, HTTP | builder, Go | relay, HTTP | relay, Go |
| --- | --- | --- | --- | --- |
| 1 | 0.16, 1.2 ms | 0.17, 1.3 ms | 21, 25 ms | 21, 24 ms |
| 100 | 1.2, 5.3 ms | 1.6, 6.1 ms | 21, 26 ms | 21, 27 ms |
| 1,000 | 12, 32 ms | 13, 29 ms | 29, 470 ms | 40, 440 ms |

A relay spaces its inquiries, so a long run of calls is slower there than the seven calls of the last section. All relays together get about 6,000 items a second. Evidence took 1 ms at a builder, and 0.4 s at a relay.

[Simulated](fates.md), with 40 builders, 1,000 calls a second and few items, p99 is 0.72 s among 500 healthy relays.
Among 4,000 with 12 hostile builders and a hostile tenth, it is 1.48 s, and **0.16% of the calls get a 503** in place of an answer. Fates have not been measured beside the rated load.

A builder's [index](one-index.md) alone, from `experiments/lookups`, with its files in the page cache:

| items kept | hits, or misses, a second on a core | to keep it up |
| --- | --- | --- |
| 16 million, as at 20,000 a second | 30,000, or 50,000 | 0.04 core, and 6 MB/s of writes |
| 80 million, as at 100,000 a second | **17,000**, where the aim is 20,000, or 24,000 | 0.16 core, and 31 MB/s |

## A follower

The aim, on 8 cores at 20,000 items a second, is 10,000 streams within 500 ms of the builder's covering, and beside them 5,000 reads a second within 100 ms, both at p99.
**Both are met on a quiet machine. Where the host steals time, the reads may miss their bound.** [`experiments/readers`](../experiments/README.md#a-followers-readers) measures both with one command.

These are three rounds of 20 s on real processes, after 10 minutes of history, on a machine whose host stole 0.3% of the busy time. The clients, four relays and one builder shared 16 other cores, with the `free` prover, forged bundles and 1 s blocks.
Each stream watches another of the load's 10,000 senders. Reads are equal parts fates, items, accounts (10 items) and attested evidence, and their times count from when each was due.

| round | the streams' lag: p50, p99 | reads: p50, p99, longest | cores and memory used | the builder's cores |
| --- | --- | --- | --- | --- |
| 1 | 46, 118 ms | 0.9, 39, 125 ms | 3.3; 1.7 GB | 0.32 |
| 2 | 57, 110 ms | 0.9, 29, 76 ms | 3.4; 1.7 GB | 0.29 |
| 3 | 48, 109 ms | 0.9, 17, 90 ms | 3.5; 1.8 GB | 0.31 |

No stream missed an item, no read failed, and no answer was wrong.
Where a host stole a fifth, an earlier build's reads took from 40 ms to **1.6 s** at p99. The two locks that they [waited for](what-bounds-a-followers-reads.md) have been relieved, but no such host has been measured since.

A builder that was itself asked 400 of those reads a second answered them all, within 288 ms at p99. At 5d0383a8, 39% of them timed out.

## Beside CometBFT's mempool and GossipSub

The aim is ten times their items a second for each core of a relay. **With a free prover it is met against rivals that pass on each item by itself. It is missed against rivals that pass on whole bundles.**
Tidewater also waits longer: about 300 ms, where a rival with cores to spare takes tens.

Nine relays, a builder and the clients share the cores of a busy machine, with no delay and no chain. All get the same bundles of 250 items. Bundles move the proving to the client, and no figure includes it.
Tidewater syncs each item, replicates it and proves the whole set. The rivals have no disk and no limits, and all but the last drop the proof at the first relay.
A rate is held if 99% of 5 s of items reach the builder within 3 s. Each cell has three rounds: two on two cores, and one on 4, in which the rates tried were too low to find the limits.

| carrier | prover | highest rate held, thousands | thousands for each core | wait p50, ms | p99, ms | p50 at its lowest rate |
| --- | --- | --- | --- | --- | --- | --- |
| Tidewater | `free` | 48; 48; 64 | 335; 347; 301 | 481; 1,020; 353 | 1,230; 1,647; 655 | 284; 266; 287 |
| CometBFT, item by item | `free` | 4; 3; 6 | 21; 18; 16 | 1,233; 408; 915 | 2,847; 1,786; 2,157 | 39; 28; 14 |
| GossipSub, item by item | `free` | 6; 3; 6 | 32; 20; 17 | 1,220; 169; 93 | 2,849; 780; 265 | 40; 39; 22 |
| CometBFT, whole bundles | `free` | 16; 12; 24 | 86; 67; 67 | 1,976; 1,578; 1,883 | 2,772; 2,085; 2,415 | 586; 1,578; 19 |
| GossipSub, whole bundles | `free` | 64; 64; 96 | 398; 386; 318 | 1,334; 564; 104 | 2,600; 1,231; 413 | 11; 9; 4 |
| GossipSub, whole bundles and their proofs | `free` | 32; 24; 48 | 177; 138; 137 | 732; 278; 192 | 1,637; 914; 691 | 56; 278; 10 |
| Tidewater | `rated` | none; 16; 24 | none; 96; 108 | none; 528; 421 | none; 943; 730 | none; 407; 367 |
| GossipSub, whole bundles and their proofs | `rated` | 16; 16; 24 | 86; 86; 78 | 320; 314; 27 | 634; 1,228; 105 | 24; 35; 13 |

From 32,000 items/s Tidewater is over its bound on a relay's bytes, and where the cores ran out its audit found more. [The journal](the-race-with-bundles.md) has that, and a round that the machine spoiled.

## Against dc2b026, on one quiet machine

The two commits took turns on 32 cores, three times each, with `tidewater run --seed 77031` on real processes. The host took most time from each commit's first run.

| | dc2b026 | cf834ff |
| --- | --- | --- |
| `one-machine`: p99 wait, ticks | 2.80; 1.81; 1.77 | 1.80; 1.81; 1.76 |
| its default answer, p50, ms | 470; 425; 419 | 611; 614; 607 |
| `gateway`: p99 wait, ticks | 5.88; 5.14; 5.14 | 2.98; 2.19; 2.59 |
| its refusals after the first 10 s | 75%; 75%; 79% | **0.6%, which fails;** 0; 0 |

The default answer is slower because builders now hold the second copy.

## One relay, against earlier commits

`tidewater bench --for 20s` runs one real relay at the whole network's load. Each pair of commits took turns on a quiet machine, three times each.

| commit | a tick's work, p99, ms | cores apart from the prover | memory, MB |
| --- | --- | --- | --- |
| bound | 125 | 0.10 | 250 |
| the baseline, de8453a | 135; 135; 141 | 0.096; 0.092; 0.104 | 267; 273; 265 |
| 63d4d01, beside it | 107; 118; 111 | 0.066; 0.072; 0.073 | 238; 240; 240 |
| dc2b026 | 112; 106; 109 | 0.071; 0.068; 0.069 | 223; 220; 217 |
| b70d1ab, beside it | 105; 107; 108 | 0.069; 0.068; 0.069 | **240; 240; 239** |

## Lines that lose packets

**With BBR, six ticks hold at up to 5% loss each way, and break at 10%. With `cubic` they break at 1%,** so [load BBR](../docs/operations.md#sizing). The runs above add their distance above TCP, and lose nothing. These have real TCP, round trips of 20 to 200 ms, and packets of 1,500 bytes.

| p99 and worst, ticks; one run each | no loss | 0.1% | 1% | 2% | 5% | 10% |
| --- | --- | --- | --- | --- | --- | --- |
| 80 relays on 24 machines, `cubic` | 1.80, 3.06 | 2.67, 4.16 | **5.28, over 9.7** | | | |
| the same, BBR | 1.81, 2.88 | 2.01, 2.98 | 2.64, 4.11 | 2.92, 4.22 | 3.19, 4.51 | |
| 24 relays on one machine, BBR and the free prover | | | 2.07, 3.53 | | 2.69, 3.98 | **3.51, 6.52** |
| `sharded` for 14 s, **simulated** | 2.70, 3.14 | | 3.53, 5.22 | | | |

The first two rows are [real-lines.toml](../scenarios/real-lines.toml), with `--outside round-trip`, on machines of 4 cores. The third is [`experiments/lines`](../experiments/README.md#lines-that-lose-packets), and only its links start BBR afresh for each proof, as a node now does.
A larger network has less margin: in the last row, 0.7% of the requests for `replicated` ended `unconfirmed` at 1% loss, where 0.1% may. Wallets' uploads lost nothing in any run. [The journal](real-lines.md) has the race against QUIC, stripes and forward error correction.

## `--target fast`, simulated

These are the whole scenarios on 160 simulated machines of 8 cores, whose hosts steal time as rented ones did: add `--simulate --machines 160 --cores 8`.
They have [the short critical path](short-critical-path.md), which took the p99 from 1.87 to 1.73 ticks on 40 real machines with a quarter of the network.

| run | commit | verdict | bound on p99, ticks | p99, worst | p99 with nothing apart | missed |
| --- | --- | --- | --- | --- | --- | --- |
| [simulated-sharded-fast-3](results/simulated-sharded-fast-3.json) | 8a60a6c | fail | 2 | 2.01, 3.37 | 2.07 | p99 |
| [simulated-sharded-faults-fast-2](results/simulated-sharded-faults-fast-2.json) | 8a60a6c | pass | 2.5 | 2.19, 5.11 | 2.28 | nothing |
| [simulated-sharded-hostile-builders-fast-1](results/simulated-sharded-hostile-builders-fast-1.json) | 2443c2c | void | 3.5 | 3.06, 5.22 | 3.12 | 7 items included late, 0.13% `unconfirmed` outside repair |

**Only `sharded-faults` passes,** though all three kept the five promises. With today's code the two hostile scenarios have had only [short heats](worst-pairs.md).

## Simulated only

Each is one run, on an ample machine for each node, so no machine is short. The simulator has passed runs that real machines failed.

| | aim | result |
| --- | --- | --- |
| [full size on leanVM's published timings](leanvm.md), with a tick of 1 s | p99 of 3 s | **Met:** [2.67 s](results/simulated-leanvm-2.json), and the run passes. The mean relay uses about half a laptop, and a builder 8.4 of the 48 that it is given. The profile probably flatters leanVM. |

## Not measured with today's protocol

- **100,000 items/s** on 4,000 real relays, with faults on real machines, or with hostile relays anywhere.
- **The default target** on real machines with faults or hostile nodes.
- **One mesh** of 4,000 relays.

The journal has [earlier runs](runs-to-dc2b026.md), [slower provers](slow-provers.md), [a race against GossipSub](gossipsub.md), and [one of 8 to 28 shards](shards.md).
