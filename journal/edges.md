# The edges: one way to share with strangers

## The problem

There were three mechanisms: a *room* that evicted from the address that held the most, a *screen* that ranked connections
during a flood of bad proofs, and a *lobby* that evicted the oldest handshake. A review got round each. These are its attacks
as tests on real sockets, before and after. Each flood is tried from the honest client's own address, from one other, and from a new address each time.

| attack | before | after |
| --- | --- | --- |
| 600 connections replay one accepted item | 17 to 19 of 20 honest items refused | none |
| one client asks for all of a relay's allowance | 19 of 20 refused | none; the greedy one gets the rest |
| 2,548 idle connections, during two honest uploads | the uploads are cut off, unless the flood is from one other address | both finish |
| 2,000 empty connections to the peer port, within one round trip | no handshake finishes | it does |
| 16 stalled downloads of a 32 MB batch | 512 MB held | under 16 MB, the test's bound |

## One queue

`fair.Queue` is a tree of groups: class, network, subnet, host. It evicts from the largest group at each level, and serves
groups in turn. That is fair queueing with longest-queue drop, as in `fq_codel`, with the levels of a hierarchical scheduler. Connections,
uploads, streams, downloads, costly reads, checks, handshakes and builders' calls all use it.

- **Why levels.** An IPv6 site has 65,536 /64s, and a botnet's addresses each hold less than an honest client with two
  connections. That is just how idle connections cut off honest requests.
- **Why a class above the address.** We first meant to put it below, as a finer kind of source. But 600 replaying addresses would then have had
  600 turns to an honest client's one. Above, all that has shown itself idle, silent or wasteful has one share, however many addresses it has.
- **Why repeats are still checked.** Answering from the story would cost nothing, but a wrong proof would then get a 200.
- **Why batches are streamed.** A budget in bytes alone would hold two rated batches, and a third download would cut off one of them for ever.
  The file is read twice: once for its checksum, in its turn, and once as the client reads.

**A wrong guess, for the second time.** We left out the screen's rule that a lost turn counts against a connection, expecting every
flooder to be checked and marked within a second. On three busy cores that took over 4 s, and a wallet at the attackers' address
needed 3 retries in each of three runs. With the rule back it needs none: 85 ms at the median and 0.6 s at worst, on the same three cores.

## Sharing the allowance

Room for items is used up and not held, and a refusal should come before the upload. So the queue doesn't fit.

| option | |
| --- | --- |
| requests wait in the queue for room | Exactly max-min, but every item of an overload waits up to a tick more. Not built. |
| a refused address gets a voucher | Clients that go to another relay waste their room. Not built. |
| leave a reserve as large as what lighter addresses asked for | Raced, in seven variants. |
| **whoever is above the max-min level leaves a reserve** | Chosen. |

The race: a token bucket that holds a tick's allowance and 2 more, and three Poisson clients, which ask for 20, 0.2 and 0.5 of the allowance. The last
has a new address each time. The second should get 0.20:

| allowance, items a tick | 0.3 | 2.5 | 10 | 80 |
| --- | --- | --- | --- | --- |
| reserve by demand, as first written | 0.08 | 0.09 | 0.03 | 0.00 |
| its best variant | 0.08 | 0.11 | 0.10 | 0.19 |
| above the level or not | 0.14 | 0.17 | 0.17 | 0.20 |

A reserve can't be larger than the bucket, so under the first rule the heavy and the middling client both hit that cap, and the faster one won.
The second needs no level to be worked out: a client is above it if the others could not all have had as much.
It counts in items as well as ticks, since four ticks of a small allowance say nothing.

At first a greedy client yielded only after somebody else had been refused, and the test on sockets lost one honest item to that. Now it yields as soon as it is
itself refused and is not alone.

**A second wrong guess.** The reserve was one tick's allowance, on the assumption that any gate saves up that much. The gate of the second design, when held to its
level, saves up only 2 + √level. The reserve could never be reached, and the test on sockets lost 3 honest items of 20. The reserve is now half of whatever the
bucket holds, which assumes nothing, and is fairer at small allowances too: at 0.3 items a tick, a light client that is due 0.20 gets 0.20, where it got 0.18.
In `TestRoomIsSharedMaxMinAndNoneIsWasted` every client is within 0.04 of its fair part, and over 99% of the room is used. The price is a smaller burst for
the heaviest client once it has been refused: of a load of 0.80 of an allowance of 0.3, 0.76 gets in.

The same test then lost one item in another way. The prover's room comes back only at a tick, and a burst took all 96 places before its first refusal. So a client that has had
32 items more than all the others together leaves the reserve from then on, unless it is alone.

## What is not solved

- An attacker who opens a new connection for each request, from the newcomer's own address or from more networks than there
  are places (256 for uploads and checks), looks just like that newcomer, who gets in by retrying. Proven connections keep their share.
- A light client in the same network as a heavy one shares its fate while other networks want more of the allowance.
- The first item of an address that a relay has not heard from may find that a lone client has taken all the room.
- An item that is sent to many relays takes a place at each, out of its sender's share there. Relays can't tell in time that it is the same.

## The classes of connections

This is the wording of docs/api.md at e9d4227.

At a limit, all of them are shared in one way: max-min among networks (IPv4 /16, IPv6 /32), within each among subnets (/24, /48), and
within each among hosts (an address, a /64). The newcomer is served, and the stalest request of whoever holds the most is cut off. Proofs are
checked, and costly reads are made, in turn by the same groups. Before addresses count, connections are split into classes with equal shares:

| class | a connection that |
| --- | --- |
| silent, idle | has yet to send a request, or is between two |
| waiting | has sent a request that waits for its turn |
| newcomer | is sending one, and has had no proof checked |
| proven | has had a new item accepted, and ten for each check that it wasted |
| wasteful | has not: it sent bad proofs, or items that the relay had, or it lost its first turn. Any such repeat also waits in this class |

So **keep your connection open**: no number of newcomers takes a proven connection's turn. Be ready for an idle one to be closed.
