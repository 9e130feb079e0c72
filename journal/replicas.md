# The second copy: from the relays' peers to the builders

**The problem.** At dc2b026 a relay answered once two peers had synced its segment. That had three faults.

- Two peers can both lie ([bug 25](bugs/bug-25-one-disk.md)).
- Four peers wrote each segment with a proof of 128 KB, which is about 1 MB/s at every relay. At full size that is 4 GB/s, to hold 6 MB/s of items. We took it for the trigger of [the collapse](collapse.md).
- A keeper merged its copies with a fold every 16 ticks, and had grown five rules to bound what it held.

**The choice.** As in Narwhal and Quorum Store, a builder syncs a segment and then vouches for it. Over a third of the builders can't all be liars. This entry is about the disk; [vouchers.md](vouchers.md) has the rest.
The old design is commit dc2b026.

## What must be written

A proof is as large as 430 items, so the question is how few proofs will do. These are calculated, for one builder at 20,000 items a second in 16 shards. Bodies are 6 MB/s in each.

| what is written | proofs a second | MB/s | more proving | delay |
| --- | --- | --- | --- | --- |
| each proof that made a segment live | 80 exports and about 180 feeds' | 40 | none | none |
| **each export, the builder's own too** | 80 | 16.5, and 0.6 of names, heads and stubs | none | none that counts: the 14th builder has a segment only by its export |
| one fold of a tick's exports | 2 | 6.3 | 0.4 core | a fold of 200 ms, and half a tick |
| the builder's aggregate | 2 | 6.3, and 2.8 MB of stubs each time | none | 4 to 8 ticks, since it takes only settled rows |

Only the second was built. A builder has 0.5 core to spare, and the answer has no time to spare, so disk is the cheapest of the three to spend.

What comes in no export (one mesh, strays, catch-up) is gathered four times a tick, by the greedy choice of inputs that folds already use. The same path serves a slow disk: cells wait as bits, and the longer they wait, the fewer proofs reach them.

## Measured

**One builder at the whole load,** real processes, `tidewater bench --builder --for 25s` on four shared cores. "Off" is the same commit with no replica written. The 6 MB/s are its batches.
The bench of dc2b026 fails by itself, so it has no row.

| | cores | without the prover | written, MB/s | memory, MB |
| --- | --- | --- | --- | --- |
| 16 shards, off, two runs | 1.38, 1.39 | 0.33, 0.34 | 6.0, 6.0 | 1,068, 1,083 |
| 16 shards, on, two runs | 1.48, 1.46 | 0.41, 0.40 | 23.1, 23.0 | 1,070, 1,016 |
| one mesh, off | 0.87 | 0.37 | 6.0 | 912 |
| one mesh, on | 0.96 | 0.46 | 23.2 | 973 |

So replicas cost 17 MB/s, as calculated, and 0.08 core. That includes the making of vouchers, which "off" has none of.

**The race,** real processes: 20 relays and 4 builders in 2 shards, 100 items a second for 25 s, round trips of 20 to 200 ms, on four cores. The two took turns, twice each. CPU and writes are each process's, from `/proc`, over 16 s of the load.

| | dc2b026 | builders' replicas |
| --- | --- | --- |
| a relay's writes, MB/s | 1.70, 1.71 | 0.76, 0.76 (its own log) |
| a relay's cores | 0.114, 0.115 | 0.112, 0.112 |
| a builder's writes, MB/s | 0.19, 0.20 | 1.31, 1.31 |
| a builder's cores | 0.144, 0.144 | 0.153, 0.151 |
| the default answer, p50 in ms | 512, 504 | 762, 758 |
| the default answer, p99 in ms | 807, 779 | 1,245, 1,241 |
| `logged`, p99 in ms | none | 16, 17 |
| wait, p99 in ticks | 2.07, 2.08 | 2.02, 2.03 |

Two earlier turns each gave the same writes and cores, but their report mixed both acknowledgements.
A relay saves only 0.002 core here. On 32 rented machines, in one run each of `sharded-quarter` with every other change too, it went from 0.053 to 0.047 without the prover, where ca3703d had 0.032. **So the copies were not most of what relays had gained,** as we had guessed.

**Simulated,** `sharded-quarter` for 20 s on ample machines: 1,000 relays, 10 builders, 5,000 items a second. Each commit has its own simulator's prices.

| | dc2b026 | builders' replicas |
| --- | --- | --- |
| the default answer, p50 and p99 in ms | 477, 744 | 965, 1,416 |
| a builder's cores | 0.92 | 0.96 |
| wait, p99 in ticks | 2.55 | 2.56 |

An earlier commit, whose vouchers waited for no sync, had a p99 of 1,312 ms. **So the new design is slower to answer,** by 0.45 to 0.7 s at p99, and the sync is at most 0.1 s of that. The rest is the way to the builders.

## Getting the space back

The old keeper merged, which rewrites all that is pending: 60 MB each time at a builder, and 400 MB in a halt. So the log is never rewritten, and loses files from its front.
A record goes when a witnessed batch has settled or closed all of it. The price is that one straggler holds the front. A hostile relay can arrange that, so the bound is 120 s of writes, which is 2 GB.

- **Proofs stay only on the disk.** To hold them would take 1.2 GB in a halt. A start reads the last file alone, and the rest is read a file at a time once the builder has caught up. What peers have not brought by then is folded under one proof for each page.
- **A replica's number is the builder's running time,** in milliseconds over all its lives. Its age needs no other record, and no clock. That ended [bug 183](bugs/bug-183-short-lives-keep-expired-items.md).

## Wrong guesses

- At first only a feed's own segment waited for an export. But a feed's row also brings its neighbours' segments, ahead of their exports. In a test with 4 builders one wrote 141 proofs in 20 ticks, where 80 would do. Now all but strays wait, until their row is 1.8 ticks old.
- That made a cliff: an export that found the disk busy left its segments waiting for those 1.8 ticks. Now they are written when the disk is free.

**Not measured:** reading back a log of gigabytes. By calculation, a builder whose disk is the only one left folds 80 proofs for each second of log, so it restores 2.5 s of log in a second of one core.
