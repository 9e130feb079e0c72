# Libraries in place of our own buckets, cache and calls

**The problem.** Three token buckets, a cache of two maps, and the builders' calls are written by hand, though `x/time/rate`, `golang-lru` and HTTP/2 are linked already. Each was to be replaced if its library is no slower.

**The choice.** The buckets and the cache stay, since each library was slower, and no bucket came out shorter. **HTTP/2 won every heat, and should replace `backbone`'s calls in the next protocol.** It is not in protocol 9, which was fixed before this race.

[The patch](results/libraries-race.patch) has all the contestants, and [the output](results/libraries-race.txt) every run. Each figure is from real processes on two cores, with other work on the machine's other cores. A range is that of three runs.

## Buckets and the cache

| what | ours | the library | why it fits badly |
| --- | --- | --- | --- |
| `peers.Bucket.Take`, for each message of a peer | 13 ns | 63 to 67 ns | It takes a lock, and goes by `time.Time`. A peer has eight buckets, each of 16 bytes against 80. |
| `peers.Bucket.Spend` | 9 ns | 110 to 113 ns | Callers give the rate and the depth with each call, a depth may be a fraction, and a debt may pass it. So the limiter needs a wrapper, of 9 lines in place of 3. |
| `backbone.Budget.Charge` | 144 to 152 ns | 184 ns | Work is charged once it is done, whatever its size, and a limiter refuses more than its burst. It has nothing like `Defer`. |
| `follower`'s allowances, for a tick of 100 answers | 12 to 13 µs | 26 to 27 µs, and 100 allocations | An answer may be larger than the burst, and time is counted in ticks. |
| `status`'s final fates: one is remembered, and twice looked for | 270 to 277 ns, and 3 MB for 16,384 to 32,768 | 311 to 336 ns, and 5 MB for 16,384 | Each entry is a node of a list, with pointers for the collector to follow. The maps have none. |

No node would notice any of these differences. But a change would have bought nothing either: only the cache would be shorter, by two lines.
The wrapper gave the same answer as `Bucket` in each of a million random calls, so determinism was no obstacle. No scenario was played on it.

The other buckets were not raced. Those of `credit`, `fetch` and `orphan` are topped up or drawn on by rules that a limiter has no words for. `p2p`, `deposit`, `attest` and the API's complaints use the library already.

## A connection for each call, or HTTP/2

Two builders are two processes on the real `p2p.Host`. One design is `backbone.Call`. The other is `x/net/http2` on one authenticated connection that stays open, with no tuning but frames of 256 KB.
Distance is made by [`experiments/lines`](real-lines.md), under the kernel's own TCP. A time is a run's median. CPU is that of both processes, for one call.

| round trip | reply | a connection for each: ms | CPU, ms | HTTP/2: ms | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| loopback | 2.5 KB | 3.1 | 3.6 to 3.7 | 0.3 | 0.4 to 0.5 |
| | 1 MiB | 4.0 to 4.2 | 5.4 to 5.5 | 1.4 to 1.5 | 2.3 to 2.4 |
| | 8 MiB | 9.9 to 10.2 | 16 to 17 | 7.5 to 8.4 | 14 |
| 100 ms | 2.5 KB | 408 | 5.1 to 5.2 | 101 to 102 | 0.7 |
| | 1 MiB | 1,000 to 1,003 | 16 to 17 | 170 to 171 | 8 to 9 |
| | 8 MiB | 1,358 to 1,360 | 47 to 48 | 344 to 408 | 34 |
| 100 ms, and 1% lost each way | 2.5 KB | 408 | 4.9 to 5.5 | 101 to 102 | 0.7 to 0.8 |
| | 1 MiB | 1,242 to 1,360 | 11 to 13 | 418 to 736 | 6 to 7 |
| | 8 MiB | 1,876 to 2,546 | 30 to 38 | 862 to 1,448 | 29 to 36 |

A new connection costs three more round trips and 3 ms of CPU, and then a slow start. Large replies were a second apart, and HTTP/2's connection kept most of its window over that pause. Its first megabyte took 670 ms.
A builder calls for the segments of a proposal that it lacks, and for each signature of an attestation. So far builders would gain 300 ms or more in those steps. A builder that catches up would no longer be held to a quota of handshakes.

**What the race leaves out.**

- HTTP/2's one handshake is not counted, and it had no budgets, no limit on calls and no timeout for stalls. Those would have to move into a handler, and cost the 150 ns above.
- Calls came one at a time. On one connection, a vote's small call would wait behind a batch's bytes, so files need a connection of their own.
- A connection that stays open can die silently, as in [bug 756](bugs/bug-756-a-dead-http2-connection.md), and a new one can't. Pauses of over a second were not tried.
- Nobody has counted the lines that it would save.

## What was deleted

By `git show --numstat`, as lines added and deleted. The lab counts among the tests.

| change | commits | the product | tests | documents |
| --- | --- | --- | --- | --- |
| [One question](one-question.md) | a859249a | +1,654, -2,334 | +752, -469 | +147, -84 |
| with the fixes that followed | and 30434d78, 32bc8b20, cbd4ecf6, 55386a23 | +1,728, -2,359 | +934, -470 | +161, -85 |
| One protocol | b7a1fbfe | +4, -8 | none | +15, -1 |

One question deleted 631 lines of the product more than it added, and 91 with its tests and documents. One protocol deleted 4 more, and with its lines in the changelog added 10. The libraries deleted nothing.
