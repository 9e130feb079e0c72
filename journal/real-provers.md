# Room for a real prover

**Problem.** The architecture said that the stand-in could be swapped, and it could not. Nodes named its type, every format assumed 131,072 bytes, the
tick was a constant, and folds were planned from its price list. Worse, the origin's long-lived secret was in every fold's witness, so the relation needed a
zero-knowledge prover. The fast ones are not, and no document said so.

| two proofs into one | time | proof | |
| --- | --- | --- | --- |
| Flock, on an Apple M4 | 554 ms on one thread, 178 ms on ten; checked in 8.5 ms | 255 KiB | published: succinctlabs/flock, `docs/leanxmss-recursion-plan.md` |
| leanVM, on an M4 Max | 303 ms; checked in 9 ms | 188 to 264 KiB | published: cskiraly/eth-networking-studies |
| plonky2, a toy of our relation | 3.6 core-seconds | 133 KB | measured, on a Xeon |
| leanMultisig (May 2026), its own relation | 4.9 core-seconds | 103 KiB | measured |
| gnark Groth16, the same toy; not post-quantum | 96 core-seconds | 196 B | measured |
| `rated`, our assumption | 11 ms on one core | 128 KiB | |

Cost was linear in the inputs and flat in depth, as the stand-in assumes. All the hash-based ones are Rust programs of their own, and a plonky2 circuit of a whole tick took 5.5 GB.

## The tick

A variable would have been the least typing, but simulations with different ticks share a process. So a limit is a constant of type `set.Ticks`, which won't
compile where a duration is wanted, and `set.Cadence` converts it. At 500 ms, five simulated scenarios gave reports that were the same to the byte, but for the new `tick_ms`.

What is in seconds stays in seconds, and that bounds the setting. Below 500 ms the longest lifetime has more rows than an offer can name. I first allowed 4 s, and
`crashes-chain` then had 47 nodes miss the 10 s to be ready, which takes about three ticks. At 1, 2 and 3 s it passes.

## The origin signs

It signs its segment's digest with its member key, and the signature is in that one fold's witness. It is charged as 3,931 hashes: 0.3 ms at `rated`, 6.7 at `flock`. That
is a count of AND gates and no measurement, and nine tenths of it rests on an estimate of 2,000 for a modular product. Writing down the hashes found one that nobody paid for: a
circuit must hash each new body to read its expiry. Signing takes 188 µs, or 0.0004 core. For 4,000 relays that is most of a second a tick, so the simulator signs with a hash (0.7 µs) and
charges the same. Its CPU time on `shards-local` was 10.1, 10.5 and 14.5 s before, and 10.5, 10.8 and 11.1 after.

## Folds from measured times

A regression on recent folds would not tell a slow prover from a busy machine, and admission treats them differently. But a busy machine only ever adds time. So the
price is the highest line under the quickest fold of each size, slowly forgotten, and the recent folds give a slowdown on top, as before. The genesis profile is the guess for the first eight.

Simulated on `rated`, four scenarios accepted exactly the same items as before. `starved`, on five seeds, accepted 14,755 before and 14,767 after, on average, and passed each time.
Its p99 went from 3.74 to 3.85 ticks, and its worst wait from 5.4 to 6.0. That is small, but the worst was higher on all five.

## The socket

gRPC, because a Rust server can be generated from its schema and the chain's engine had already brought the library. None has been generated yet. The witness names an unchanged row by its
head, as a circuit would. That is not enough where items expire in most rows at every tick, so a changed row is sent as a change to its last version.

| `go test ./internal/world/prover -bench Socket`, on a busy machine | CPU of both ends, less the same call in one process | witness less proofs: with no rows kept, and with them |
| --- | --- | --- |
| a check | 0.55 ms | |
| a fold in a shard: 5 inputs, 60 rows of 250 | 3.7 ms | 208 KB, 32 KB |
| a fold in one mesh: 9 inputs, 60 rows of 4,000 | 36 ms | 3,549 KB, 424 KB |

On real processes, a node of `smoke` with proofs of 100 to 264 KiB took 0.081 core with its prover inside, and 0.101 with it outside (one run each). That is a quarter more at `rated`, and about
1% of a fold at `flock`. Shared memory would save the copying, and no real prover is fast enough to notice.

`smoke-provers` passes, and is in CI. `crashes-provers` passes in the simulator, which has its sizes but not its kills. **On processes it has been run only cut down,** to 16 relays
and 100 items/s, on three shared cores that were too few for it (95 to 98% busy). The audit excuses nothing for the 88 provers killed.

| | late pairs | worst, ticks | accepted, of 8,400 owed | |
| --- | --- | --- | --- | --- |
| at first: a call to a dead prover failed, and cost a tick | 13 | 7.5 | 7,361 | fails |
| a call waits half a second for the restart | 5 | 6.4 | 8,287 | fails |
| and the prover paces its collector as a node does | 0 | 5.6 | 8,836 | passes |
| for comparison: provers inside, and none killed | 0 | 3.8 | 10,122 | passes |

Other work on those cores varied between the runs, so the two changes may not deserve all the credit. `.ci/run provers` runs it whole.

## What the network can do on Flock

Simulated, with 4,000 relays, 40 builders, the chain on, and round trips of 20 to 200 ms. Waits are in ticks, and bytes into the mean relay.

| tick | items/s | shards, fan-in, fold | wait p50 / p99 / worst | refused | MB/s | five promises |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s, before the fix below | 5,000 | 16, 4, 800 ms | 4.2 / 8.0 / never | 11% | 0.61 | broken |
| 2 s, likewise | 5,000 | 8, 4, 800 | 4.1 / 7.6 / never | 9% | 0.69 | broken |
| 2 s, likewise | 5,000 | 4, 4, 800 | 3.8 / 7.3 / never | 7% | 0.85 | broken |
| 2 s | 5,000 | 8, 4, 800 | 2.4 / 4.1 / 5.2 | 0.9% | 0.70 | kept |
| 2 s | 5,000 | 8, 6, 900 | 2.3 / 3.9 / 5.3 | 0.7% | 0.96 | kept |
| 2 s | 5,000 | 16, 4, 900 | 2.3 / 3.9 / 4.9 | 0.7% | 0.63 | kept |
| 2 s | 5,000 | 16, 4, 1,250 | 2.4 / 4.6 / 6.0 | 0.08% | 0.62 | kept, barely |
| 2 s | 10,000 | 16, 4, 900 | 2.5 / 4.1 / 5.3 | 1.8% | 0.70 | kept |
| 1.5 s | 5,000 | 8, 4, 600 | 2.6 / 4.3 / 5.9 | 2.1% | 0.88 | kept |
| 3 s | 5,000 | 16, 4, 1,350 | 2.2 / 3.5 / 4.7 | 0.07% | 0.44 | kept |
| **2 s, with a longer queue: `published-prover`** | **5,000** | **16, 4, 900** | **2.3 / 3.9 / 5.4** | **0.04%** | **0.63** | **kept** |
| the same, another seed | 5,000 | 16, 4, 900 | 2.3 / 3.9 / 5.2 | 0.02% | 0.63 | kept |
| the same, a third of the relays dead for 40 s | 5,000 | 16, 4, 900 | 2.4 / 4.1 / 5.9 | 0.17% | 0.54 | kept |

So at a 2 s tick the median wait is 4.6 s, p99 is 7.8 s and the worst 10.8 s. A relay takes in 0.63 MB/s and sends 0.76, and a builder takes in 14. The published simulation of this idea held 72 to 96 items a second.

**Refusals.** The audit holds any network of this shape to the target for shards, which allows 0.1%. A fold has room for only five of a relay's own proofs, and chance bursts overflowed
the queue behind it. Longer folds refused less, but missed the neighbour's tick. What cured it was a change made for busy machines, which about doubled that queue; only the last three rows have it.
The healthy runs now meet every bound, and the one with a third dead still misses this one.

**The price.** A "core" of `flock` is a ten-thread M4. The simulator gives every node at least two; a builder used 1.2 and the busiest relay 4. Nothing here was run with hostile relays.

**My wrong guess.** I blamed the builders' folds, which have an input for each shard, and tried fewer shards to no effect. It was their patches for each other: each is a fold, and nothing bounded
them. With folds this slow many cells are still on their way at three ticks, so builders asked, were made late by serving, and asked for more. Eight cores for each builder cured it, and so
does giving patches only half of a builder's cores, less its own fold. On `rated` that is still about 35 small patches a tick.
