# Subscribers, bulk senders, and a client for Python

Three users' jobs failed at dc2b026. A searcher had to fetch each item by its ID, and fell behind at 400 a second. A Go wallet that was given 5,000 withdrawals
uploaded 7 GB, and they were included out of order. Python had only a script. Every figure here is from real processes on three cores of a busy machine, unless it says otherwise.

## The stream of bodies

| question | options | choice |
| --- | --- | --- |
| The format | Hexadecimal in the server-sent events: over 600 B an item, and the pool's JSON takes Go 13 µs an item to read. Binary frames: the item's own 300 B. | Frames, with no IDs, since a reader can hash. The names, cursors and gaps are those of the older stream, and one loop serves both. |
| Who encodes | Once for all readers, which keeps a second copy of every body and suits no filter. Each reader, from the pool's segments. | Each reader, 64 KB at a time. Publishing only keeps pointers: 0.001 core at 100,000 items/s with no subscriber. |
| Strangers who replay the feed for ever | No bound. A rate for all subscribers, shared by source. | 16 times the rated load. |

**The first pacing was the latency.** It had 8 turns, each held for as long as its bytes take at an eighth of the rate. But coverage comes in a burst each tick, and that smoothed the burst.
96 turns of 250 ms have the same rate, and let a tick through at once. In `BenchmarkSubscribers`, which is one process with a fake builder:

| four readers, and a fifth that stalls | p99 with 8 turns | with 96 | cores, both ends |
| --- | --- | --- | --- |
| 20,000 items/s | 155 ms | 23 ms | 0.04 |
| 100,000 items/s | 170 ms | 51 ms | 0.17 |

**HAProxy added 200 ms** to some events, so the p99 at 20,000 a second was 211 to 224 ms with a median of 8. It tells the kernel that more is coming. With `option http-no-delay` the p99 was 21 to 51 ms.

**A page of the pool ended with a whole segment.** With payloads and busy relays, `limit=10` gave 1.9 to 7.3 MB, in 11 to 116 ms. The cursor now has a position within the segment, and that page takes 0.2 ms.

**What failed:** carrying 100,000 items/s on three cores. With 2, 4 or 8 relays, the builder got 42,000 to 68,000, and Python's p99 was up to 1.1 s. The figures in docs/performance.md are from runs that could use any core of the machine, whose load was 60 to 110 on 32.
A Python reader makes an object of each body, which takes 2 µs, so one that does much more with each needs a filter.

Not built: a snapshot of the pool in frames. Listing a million items after a gap takes about 20 s of JSON.

## The wallet's window

A relay that is short of CPU refuses only after the upload. 5,000 goroutines each retried, so the wallet uploaded ten times what it had.

| option | result |
| --- | --- |
| A fixed window | Not built. 128 suits a relay with one core, and would hold a gateway's client to about 100 items/s. |
| Narrow it when a refused submission ends | 29,399 uploads for 5,000 items, against a fake relay with room for 60. Newcomers took each free place, so the refused ones never ended. |
| **Narrow it at each refusal** | Under 6,250 there. On real relays 697 MB and 16 s, from 7.0 GB; 657 MB is the floor. Through a round-robin proxy, 1.1 GB and 31 s. |

The first version stayed wary for ever after one refusal, so a brief outage would have slowed a wallet for minutes. It also let items that were refused for their fee keep their places. Both were found by reading, and have tests.

## Order through a balancer

The network orders only one relay's items, and a client can't tell which relay a balancer picked.

| option | verdict |
| --- | --- |
| Wait for `replicated`, and send the next anywhere | Usually right, which is no promise. |
| Wait for each bundle's batch | Right, and 4 to 6 s a bundle. |
| Park the later bundle at the relay | Not built: a relay must answer within 2 s. |
| **`after=ID`, which any other relay refuses** | 6 s for five bundles if the client stays with one relay. Otherwise it falls back to the second option by itself. |

With the relay's check taken out, the outside script `chained-with-after` saw 8 bundles overtake; with it, none of 174.

Through a round-robin HAProxy, 5,000 items first took 24 s in Go. Asking again at once with `Expect: 100-continue` gave 14 to 24 s, because the guess that such a refusal is free was wrong:
HAProxy keeps the connection, and net/http then uploads all the same. With `Connection: close` on those requests it takes 8.1 to 8.5 s, and 3.7 MB.

HTTPX doesn't wait for 100 Continue, so Python needed more:

| option | result |
| --- | --- |
| Wait for the earlier bundle's batch | 19 to 22 s, and 4.1 MB. |
| Retry sooner | No quicker, and 5.7 MB. |
| Upload to each relay in turn, at once | Not built: 7.3 MB by calculation, and the aim is 5. |
| Probe with an empty body | Not built: the real request then goes to the next relay. |
| **Read the interim answer from the connection that HTTPX's `trace` shows** | 12.3, 9.9 and 7.8 s, and 3.9 MB. Go took 8.7, 9.9 and 14.1 s in the same runs, whose cores other networks shared. |

`trace` shows only a new connection. A try on a kept one, or on HTTP/2, uploads nothing, and after eight tries the wallet waits for the batch as before. The tests pass with HTTPX 0.23.3 and 0.28.1.

**`after` was a lookup with no turn.** A refused submission waited for its turn only afterwards, which a client that hangs up never does. The lookup now takes a turn first, as `GET /v1/items/{id}` does. This was found by reading, and no flood was timed.

## Python

- **HTTPX** is its one dependency. It is typed, and tells a failure to connect from a broken request, which decides between "not accepted" and "undecided".
- **It waits on fates alone.** So one call resumes a saved bundle after any crash, at any relay. `send_in_order` reports a failure only once every item's fate is final, since an earlier run may have sent any of them.
- **It blocks, and starts no thread.** A first `send_in_order` waited for each bundle in a thread, which Ctrl-C would have had to outwait.
- **It doesn't prove.** A second stand-in prover would be thrown away with the first. It runs the binary, which costs about 30 ms a call, or signs and calls `prove --serve`. CI tests the second way only against a mock, since Debian has no ML-DSA for Python. It was tried once against the real service, with `cryptography` 48.

## Users' jobs, through a round-robin HAProxy

| job | result |
| --- | --- |
| An item with 5 s to live, whose relay is killed | `included` after 4 s. Before, its fate was unknown. |
| A gateway that answers 504 in JSON | The fate is unknown, as it should be. |
| A sender and two relays are killed | 225 of 225 stories that were sampled were right. The 42 items that reached no relay are still 404 there, so the recipe asks for fates, which end as `never`. |
| `final` at a relay | 0.2 s after a builder, at the median. |
| 2,000 single items, 200 at once | All included once, 338 out of order. That sender gave no `after`; the recipe's 5,000 are in order. |
| A searcher that fetches each ID | It kept up, but 28% were 404 at another builder. The recipe needs no lookup. |
| Fates of a paid item and an unsent one, with 790 s of batches kept | `included` and `never` at each node after 671 s. After 906 s, the same or `pruned`. |
| Lookups by ID at heights 20, 301 and 900 | 3,485, 3,496 and 3,529 a second, where the same Python client got 4,600 to 8,500 from `/livez`. |
| 520 items/s at a rating of 200, with no market | Wallets 100% accepted, and the spammer 36%. |
| The same with a market | A fee of 10⁹ 100%, and no fee 36 to 39%, also when all share one address. |
| One relay on 6 Mbit/s | The others acknowledge in 0.43 s at the median, against 0.47. `tidewater status` names that relay. |
| Four builders restarted in turn, by `/syncz` | Batches at most 3.0 s apart, at an interval of 2 s. |

The first runs of the lookups and the overload were void: the machine ran out of memory, and stood still for minutes.

**A builder whose disk failed passed `/readyz`.** Within 12 s it answered 503 to every fate, lookup and `latest`, and a proxy that keeps each client with one node would have kept them there.
Checking `/syncz` at the proxy would take out every builder that lacks one batch. So `/readyz` fails while the disk keeps the builder from voting. HAProxy then avoided it, and it passed again once it could write.

**A relay is ready about 2 s before a launch is over,** and an item sent then is `unconfirmed` (bug 240). Readiness was left so: a launch waits for every node, so an orchestrator that starts each once the last is ready would wait for ever.
