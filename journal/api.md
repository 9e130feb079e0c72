# The API: a public door that nobody can hold shut

A submission is 131 KB, and checking it costs 1 ms at the `rated` profile. Anybody may send one. So a client can
sit on memory by uploading slowly, or burn the prover with proofs that are wrong, and neither may lock honest clients out.

All figures are from one 32-core machine that was shared with other work, over loopback.

## Refusing before the upload

The relay is asked after the item's 300 bytes, before a buffer for the proof exists. That leaves 131 KB in the socket.

| option | why not |
| --- | --- |
| answer at once, and close | Closing with unread bytes sends a reset, which can overtake the answer. A refusal would look like a crash, just when there are most of them. |
| answer at once, and then read the rest | Clients that write everything before they read gain nothing, and Go's client and curl give the connection up when an answer comes early. |
| `Expect: 100-continue` | The decision needs the item, which is in the body. |
| **read the rest, drop it, and then answer** | Chosen. It costs the bytes, but no buffer and no check, and the connection lives. |

The first three were reasoned about and not built. So a refusal saves CPU and memory, but not the client's bandwidth.

## Limits that evict

*This section and the next describe the first version. [edges.md](edges.md) says what replaced it, and why.*

The usual limit turns newcomers away when it is full. With 256 upload buffers and a 10 s timeout, 26 stalled uploads a
second would then shut a relay. Limits for each address punish a NAT or a busy honest gateway all the time, attack or no attack.

So at every limit (connections, uploads, streams, downloads) the newcomer is served, and the stalest client of the
address that holds the most is cut off. One type, `room`, does all four.

## Bad proofs

Only a check tells a bad proof from a good one, so the defence has to go by who is asking. Above 20 bad proofs in a
second or two, connections with a good record pass as before. The others share one lane, best record first, and the
lane rests after each bad proof for as long as it took. In a test in virtual time, a flood gets 0.49 of a core.

`go test ./test -run Abuse -v -prover rated` sets 400 clients on a real relay, each repeating as fast as it can: 6,000 to
17,000 requests a second in all. A wallet *at the same address* then connects and sends 20 items.

| attack | defence | median | worst | retries | load average |
| --- | --- | --- | --- | --- | --- |
| bad proofs | only the relay's bound of 256 unchecked proofs | | an item was refused until it expired, 57 s | | 240 |
| bad proofs | the lane, ranked by bad proofs | 124 ms | 7,109 ms | 4 | 240 |
| bad proofs | **the lane, ranked by bad proofs and lost turns** | 24 to 37 ms | 77 to 199 ms | 0 | 50 |
| stalled uploads | **eviction** | 11 to 21 ms | 32 to 44 ms | 0 | 50 |

The last two rows are three runs each. The others are one, on a much busier machine, so compare the retries more than the times.

**A wrong guess.** The second row's rule passed its test in virtual time, with a worst wait of 3 ms. But a real
flood is so much faster than the lane that nearly all of it is turned away unchecked, and so kept a record as clean
as the wallet's. Losing a turn now counts against a connection too.

**What is not solved.** An attacker who shares a newcomer's address, or has a new address for every request, *and*
opens a new connection each time, looks exactly like that newcomer, who then gets in only by luck and retries. Once
in, it is trusted for as long as it keeps its connection. Likewise a slow honest upload can be evicted by a fast churn of
stalled ones from its own address. Those cases need a price on submitting, which this system doesn't have.

## The stream

A queue for each reader would cost memory for each reader, and put their number on the node's loop. Instead there is
one list of recent events, in which each reader keeps a place. The loop appends a pointer to segments that it already
has. IDs are hashed and JSON is made by the first reader who gets there, so a builder that nobody follows pays nothing.

`BenchmarkStream`, from publishing through a socket to the Go client's decoding, in segments of three items, carried
538,000 items a second, against the 20,000 that it must.

A cursor names the process that issued it. With a bare number, a reader who came back after a builder's restart would
resume at an unrelated event and never know. Now it gets a `gap`.

## The live page

It sees only what any client can. Taps inside the nodes would give exact times, but `devnet` runs the plain `relay`
and `builder` commands, which have none. The price is one small
endpoint (`/v1/segments/{tick}/{origin}`) and marks that are up to 50 ms late. With one colour for each tick, a whole
devnet turned the same colour at once, so the scale is now continuous.

The page also shows where the design loses. In a devnet of 16 relays, each takes 1.7 MB/s, nearly all of it
proofs, whatever the load. Below 13 items a second, a proof with every item would be cheaper.
