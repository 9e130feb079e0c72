# Closed ports, and firewalls that forget

## The problems

An outside test put three relays of four behind a firewall that let no dial in. Links were healthy and items were `replicated`, but no batch became final in 35 s, since a builder dials its relays to deal its pieces. The relays said `ready`.
Another dropped every packet of the open connections. Links were back in 3 s, and `final` in 14 to 18: each kind of stream found its own death, one after another.

## A relay stands by

Builders with a wrong address already left a spare connection with the others. A relay now does so with a dealer that has had no stream to it for a block's time.
The dealer still dials first. So a call on the spare connection proves that the port is closed, and the relay says so and no longer waits.

| option | verdict |
| --- | --- |
| Ask a peer to call back, as the search for twins does | Not built. It takes two handshakes, and a peer behind the same NAT would get through. |
| Relays always open the stream, and dealers never dial | Not built. It is the simpler end state, but every relay would need probes to notice a dead stream, and none would learn that its port is closed. |
| Pieces on the relay's link | Not built. A relay's dealer is seldom the builder that it feeds. |

A dealer is a distant builder by the layout, and would give such a relay one handshake in minutes. So its holders have a small quota of their own.
The same test now has 35 final batches in 35 s, and each closed relay names its address (real processes, one run).

## The kernel ends a silent call

Each call has `TCP_USER_TIMEOUT` at the six ticks after which a link is dead. Calls between builders, and spare connections, also probe once a second. The peer's kernel answers for it, so a slow node keeps its calls unless it reads nothing at all.
The same test now stalls `final` for 8.2 s (one run). By reading, that is 3 s for the consensus streams, a block, and 3 s for the first deal.

| option | verdict |
| --- | --- |
| Close a peer's streams when its link falls silent | Not built. A relay has no link to most of its dealers, and a starved builder would lose sound streams. |
| Probe the dealers' streams too | Not built. It would save the last 3 s. But at 2% loss a builder with 100 relays would lose a sound stream every 6 s, by arithmetic, and each new stream costs a round of mending. |

Both ports also end any connection whose other end has taken nothing for 30 s. A subscriber that vanished kept its place for a quarter of an hour, by the kernel's defaults.
