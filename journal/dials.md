# Dials, and the rest of what a builder spends beside its loop

## The problem

On real machines, hostile relays dialled each builder 125 times a second. Each dial cost a key exchange, two ML-DSA operations and a step of the loop before it was
turned away: 0.10 core. Those raiders were polite. The only bound was 1,000 handshakes a second, shared by address, so a tenth of the relays could take a whole core, and
keep out any honest relay whose address they shared.

A limit for each identity needs to know who is dialling, and the handshake is how a node finds out. A limit in total starves the honest, who are a few among hundreds.

## Who is dialling

| option | |
| --- | --- |
| limit after the handshake | Saves the loop's step and nothing else. Not built. |
| ask the protocol first whether it would keep the link | Free for honest relays, but a builder has about 28 empty places, and every hostile relay is welcome in those. It takes one, hangs up and dials again. Not built. |
| the dialler gives its name | Raced. Anybody can spend anybody's quota. |
| a ticket from an earlier link, as in QUIC | Raced. A relay that has restarted, or whose builder has died, has none, and looks like a hostile one that threw its own away. |
| a signed first flight | A forgery costs the node an ML-DSA check, so those need a bound of their own, and that can only go by address. Not built. |
| **a MAC under a secret that each pair has from the roster, as in WireGuard** | Chosen. The roster gains 32 bytes for each member. |

`go run ./experiments/dials` has 400 hostile members of 4,000 dial one builder, each again 200 ms after its last dial ended. Then 91 honest feeds dial at once, for the first time. All have one
address, and there is no distance. Three runs each, alternately, on 12 cores of a busy machine. "Before" is the same program on the older package. The losers are played on the code that ships, by giving an
impostor the honest keys, or by having the builder not know them.

| | the builder's cores | handshakes a second | the median honest feed links in | the last |
| --- | --- | --- | --- | --- |
| before | 1.15, 1.06, 0.90 | 976, 937, 898 | 0.26 s, over 8, 0.26 | 0.32 s, over 8, over 8 |
| name | 0.68, 0.52, 0.52 | 270 | over 8 s | over 8 s |
| ticket | 0.17, 0.15, 0.14 | 42 | over 8 s | over 8 s |
| **knock** | 0.15, 0.14, 0.13 | 42 | 47, 53, 47 ms | 102, 101, 84 ms |
| before, with 3,000 forged ClientHellos a second as well | 1.11, 0.98, 0.98 | 38 to 47, and the forged ones' key exchanges | over 8 s | over 8 s |
| **knock**, likewise | 0.62, 0.54, 0.56 | 39 | 54, 67, 79 ms | 100, 107, 127 ms |

The knock is the ClientHello's server name, so the link is still plain TLS, and the protocol's version stays. X25519 is not post-quantum. Whoever breaks it can spend a member's quota, and can't link.

**A dial that gets nothing is left waiting.** Closing it invites the next one. A waiting dial has its turn the moment there is one, and an honest dialler tries its next candidate after 1.4 ticks anyway.

## How much each may dial

Our first rule was one rate for all. But a relay with no builder asks its home every tick, for as long as it has none, and when a third of the builders are dead many have none. That rate for 400 hostile
relays is the 1,000 a second that we had. A lower one breaks promise 3. What tells the two apart is that only about a hundred relays have any one builder as their home. So the rate falls with the square of the
candidates passed over, and the sum converges: with a tenth hostile it is about 40 a second at any size. A builder doesn't count builders that it has no link to, so a dead one's feeds have the full rate at their new home.
The simulator calls the same `DialQuota`.

Nonces stop replays, where WireGuard has timestamps: a node that restarts after its clock ran ahead must still link.

## The loop, and reading

Links already reached the loop in turn, one message each, and we left that. Three things were missing.

- Go's `select` is random, so the nth waiting result waited for about n messages, and in the simulator the wake waited for one from every link. Now the wake and the results go first, in both.
- A peer could send a full-size message at line rate, and have each decoded and hashed. A limit on bytes alone would have to allow for catching up, which is hundreds of times a tick's traffic. So answers to our own questions are free,
  and the rest is held to what an honest peer can send unasked: 0.67 MB/s from a relay at full size. The simulator fails any run in which that slows an honest peer.
- Every task had a goroutine at once, so spare work took the threads that were kept for the loop and for checks. With 39 tasks of 7 ms on 2 cores, twenty checks of 1 ms took 53, 41 and 47 ms each. With spare work held to
  the node's cores they take 11, 11 and 13 (`BenchmarkCheckBesideSpareWork`). The spare work then takes 220 ms where it took 125, since it had been using four cores. Seals and proposals are spare work too, and wait their turn in that lane.

## The rest

| | before | after |
| --- | --- | --- |
| the stream's event for 100 items (`BenchmarkCoveredEvent`) | 159, 151, 154 µs; 49 KB | 39, 41, 42 µs; nothing but the frame |
| indexing a batch of 200,000 (`BenchmarkRatedBatch`) | 233, 310, 316 ms; 218 MB | 183, 161, 203 ms; 94 MB |
| `bench --builder --shards 16 --pending 60000`, cores without the prover, before exports and with `GOGC=100` | 0.541, 0.555, 0.522 | 0.527, 0.508, 0.511 |
| `bench --shards 16`, a relay's, likewise but with exports and its own settings | 0.031, 0.034, 0.033 | 0.033, 0.035, 0.040 |

The machine was busy, and the last two rows are within what that does. The relay's is the worse in each pair, and we don't know why.

We had blamed hashing for both. It was package json's reflection, and a million small allocations. Hashing every item once more costs about 0.005 core, so segments still don't keep their IDs.
We let a builder's heap grow by three times what is live, to collect less often. It took 1,290 and 1,500 MB where it had taken 880, and 0.55 and 0.56 core where it had taken 0.52. (The other three runs
gave no result, since their last seal was late.) So that is undone.
We didn't gather the stream's writes either: it would save up to 0.02 core, and add to every item's wait.

## What is not solved

- **A connection still costs.** From the table, a forged dial is about 0.15 ms against a handshake's 1.1, and a third of that is the kernel's. Nothing bounds their number, since a node that accepted more slowly would keep honest dials waiting too.
- Each member may spend a burst of 4 at once: 1,600 handshakes at the start of an attack by a tenth, over 1.6 s. Nearer members have their own share of those turns.
- A builder with no links to other builders is every relay's home, and so gives each the full rate.
- Under attack, an honest member that is far down a lane and has spent its burst waits for spare turns among the hostile ones.
- Each builder may have 8 handshakes a second of each other, since every call to a service is one.
