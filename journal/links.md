# Links

The first version used libp2p's connections without its host. [The second](#the-second-version-bare-tls-and-ml-dsa) uses TLS alone.

## The problem

Promise 3 gives a healed partition 3 s to carry an item to every builder, and a fault that needs new links 2 s more.
Round trips go up to 200 ms. So the time to notice that a dial is hopeless, and the round trips in one that works,
come straight out of the promise. And a link has state at both ends (the last set offered), so a message that goes out
on the wrong connection is not late but wrong.

## The options

We read go-libp2p v0.52 and counted; we did not race these.

| | round trips before the dialler can send | what else |
| --- | --- | --- |
| a libp2p host | TCP, multistream, TLS, then identify or the stream's negotiation: 4 | Dial backoff, several connections to one peer, a resource manager and a peer store, each to be switched off or worked around. |
| **its TLS, yamux and multistream, under our own dial and accept** | TCP, TLS: 2 | chosen |
| bare TLS | 2 | It would save two copies of each byte, but no libp2p node could talk to it. |

The roster says who exists and where, and the protocol decides when to dial, so a host had nothing left to do.
The dialler names each protocol without waiting for the echo, which multistream allows. A test links
libp2p's stock upgrader to ours, so the bytes on the wire are still libp2p's.

yamux is the price of that. With one stream it multiplexes nothing, and its two copies are about 2% of a relay's CPU
time in a profile of `bench`.

## Rules, and why

- **Connecting is tried afresh every 700 ms, and the handshake gets 8 s.** Linux repeats a lost SYN after 1 s, and ever more slowly from
  there, so a patient connect would sleep through the healing. The first try stays open beside the second, so a round trip may take 1.4 s. A peer that took the connection is there, and only slow.
- **A newer connection replaces the older one.** After a power cut the survivor's connection looks healthy. The
  exception is two dials that cross within 2 s: both ends keep the one that the lower ID made. We first meant to tell crossing from a
  restart by whether the old link had carried data, but a crossed one can have too.
- **Sends go to a link, not to a peer.** What was meant for a replaced link is lost with it.
- **A full queue ends the link.** Skipping a message would corrupt the offers that follow it.
- **When 256 handshakes are open, the oldest goes.** Refusing the newest would let 256 silent sockets lock out every peer.
- **The window is 8 MB from the start.** yamux begins at 256 KB, which is 1.3 MB/s over 200 ms, and a tick's bodies are 3 MB.

## The second version: bare TLS, and ML-DSA

Links were the one thing that was not post-quantum, and a node built 70 minutes earlier was banned for messages that it couldn't parse.
libp2p's TLS has no ML-DSA identities, so after adding them no stock host could link either. That had been all that its layers bought.
Both ends' CPU time on one core, three runs each, alternately (`BenchmarkLinkTick`, `BenchmarkHandshake`):

| | a link's tick: a proof and three small messages | a handshake | round trips before the dialler can send |
| --- | --- | --- | --- |
| libp2p's TLS, multistream and yamux; Ed25519 | 335, 305, 305 µs | 1,315, 1,316, 1,285 µs | 2 |
| **crypto/tls and a hello; ML-DSA-44** | 290, 278, 277 µs | 1,439, 1,403, 1,442 µs | 3 |

**We expected more.** It is a tenth less, but four such links come to 0.0022 of a core where they were 0.0024: the links' layers were never
where a relay's 0.03 goes. The reason to drop them is that there is less to understand, and that yamux's 8 MB window was a queue that nothing could overtake.

- **The third round trip.** Go gives a server the exporter value only after the dialler's Finished, so the answer can't ride in TLS's own flight. The dialler could report the link up
  and check the answer later. We kept "up means proven", since the simulator and the outside check had always charged three.
- **The dialler signs first,** and the key's hash is looked up before any lattice arithmetic, so a stranger costs one key exchange and no signature.
- **A hello names whom it is for.** Our first one didn't. A peer could then pass a dial on to a third node, which took it for a new link, and dropped the old one.
- **The roster has a hash of each key.** The keys themselves would be 21 MB for 16,000 relays, in each process. A roster entry takes 71 µs to make, so a simulated
  scenario of 20 nodes pays 1.4 ms and the largest network 1.1 s. We had planned a cache, and that is too little to need one.
- **Handshakes are shared by source** ([edges.md](edges.md)), in four classes: from an address in the roster or not, and silent or not. At most 1,000 a second get their key exchange.

### What may overtake

A proof that waits behind a peer's catch-up costs every fresh item a tick. Separate connections or streams would need their own handshake or a multiplexer again, so there
is one connection and two queues, and a bulk message is written only when nothing else waits. That helps only if the backlog is in our queue and not the kernel's. With 18 MB of
segments for a peer that had stopped reading, a beat found **3,817 KB** ahead of it; with `TCP_NOTSENT_LOWAT` at 64 KiB, **175 KB**.
Our first writer looked at the timer of a proof that had come too early only when both queues were empty, so that proof still waited for the whole backlog.

## What is not defended

A flood of ClientHellos from a member's own address used to look like that member; [dials.md](dials.md) has what tells them apart now. A flood of SYNs, or of bytes, is below what a node can see.
