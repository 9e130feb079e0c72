# Real lines

**The question for real machines.** Do six ticks hold when 24 machines at 8 sites, 20 to 200 ms apart, lose 0.1, 1 or 2% of their packets of 1,500 bytes? With which transport, and up to what loss?
One machine can put real TCP over such lines, but not under a network whose links carry the rated bytes: four shared cores made more lateness than the loss did.

**Problem.** No run had had a real network under it. The lab adds its distance above TCP, and loses nothing. By Mathis's formula, Reno at 200 ms and 1% loss carries 88 KB/s, and a link needs 262 for its proofs alone.

**Choice.** TCP stays. Every socket asks for BBR, and a link starts BBR afresh for each large write unless its line has lately been full. Forward error correction is quicker under loss, and we did not take it: [see below](#why-not-forward-error-correction).

## The race, on bare sockets

[`lines race`](../experiments/lines) sends 128 KB each tick over the kernel's own TCP (Linux 7.3), between namespaces that TUN devices join. Times are ms beyond half a round trip: the median, and the p99 of 180 proofs, which is nearly their worst.
The losers' code is [real-lines-race.patch](results/real-lines-race.patch), which needs quic-go and kcp-go.

| design | no loss, 200 ms | 1% loss: 20 ms | 60 | 110 | 200 |
| --- | --- | --- | --- | --- | --- |
| `cubic`, with fillers | 1; 6 | 156; 333 | 1,377; 3,615 | 12,674; 25,337 | falls behind for good |
| QUIC (quic-go 0.64) | 46; 48 | 129; 243 | 368; 620 | 4,150; behind | behind |
| `cubic`, striped over 4 connections | 1; 3 | 89; 216 | 199; 537 | 300; 703 | 451; 1,745 |
| over 8 | 2; 6 | 67; 219 | 109; 523 | 158; 614 | 255; 712 |
| `bbr` | 63; 132 | 29; 212 | 90; 294 | 168; 393 | 285; 718 |
| KCP over UDP, 3 parity packets for 20, no congestion control | 2; 6 | 2; 32 | 3; 72 | 2; 122 | 2; 211 |
| the floor: one Reed-Solomon block with a tenth of parity, never resent | 2; 4 | 2; 7 | 2; 5 | 2; 6 | 2; 5 |

QUIC loses as `cubic` does, since its congestion control is of the same family. Eight stripes match BBR with no help from the host, at eight times the handshakes and sockets.

## BBR forgets a line that is mostly idle

A longer race showed stalls of 1.5 to 3.6 s under `bbr` at 1% loss, in a few of each thousand proofs. We read its state before each write. It leaves its start-up within seconds, and then paces at its estimate, which is at best one proof in a round trip.
The estimate is the best of ten round trips. Small messages fill most of those, and we take it that one which is sent during a recovery counts as a measure of the line. We saw 119 KB/s where 1,000 was usual, and it rose by a quarter at a time.

A socket that is set to `reno` and back has a new BBR, and its old window. These have a small message every 120 ms, and 680 proofs in a cell, or 170 with no loss:

| median; p99 | no loss, 60 ms | 200 | 1% loss, 60 ms | 110 | 200 | 3% loss, 200 ms |
| --- | --- | --- | --- | --- | --- | --- |
| `bbr` | 23; 26 | 62; 123 | 95; 1,691 | 145; 315 | 235; 674 | 367; 782 |
| afresh if the write would take two round trips | 22; 24 | 61; 122 | 81; 223 | 141; 352 | 230; 597 | 349; 759 |
| afresh for each proof, even in a recovery | 9; 12 | 23; 25 | 64; 133 | 115; 231 | 211; 610 | 255; 1,092 |
| **afresh for each proof, if nothing waits or is being resent** | 9; 17 | 23; 29 | 64; 136 | 117; 232 | 210; 408 | 265; 773 |

That is near the floor for any transport that resends: six proofs in ten lose a packet, which costs a round trip.

**It overruns a home line.** Here four proofs leave together through 25 Mbit/s with a queue of 100 ms, and the only loss is that queue's. The machine was overloaded, which adds to each round trip, and so trips the guards when it need not.

| median; p99 | home line, 110 ms | 200 | wide line, 1% loss, 110 ms | 200 |
| --- | --- | --- | --- | --- |
| `bbr` | 270; 482 | 348; 849 | 155; 2,594 | 229; 465 |
| always afresh | 351; 718 | 621; 1,330 | 123; 238 | 219; 356 |
| only if the write would take 250 ms | 254; 528 | 346; 1,338 | 149; 271 | 241; 459 |
| not while the round trip is 25 ms above its least | 358; 746 | 326; 839 | 134; 352 | 220; 391 |
| nor for 20 s after that | 265; 492 | 346; 890 | 130; 299 | 220; 470 |
| not for 20 s after 8% of a proof was resent | 250; 620 | 531; 1,132 | 132; 242 | 231; 348 |
| **not for 20 s after either** | 252; 634 | 344; 839 | 136; 352 | 224; 459 |

So a thin line gets plain BBR. The second sign is for a policer, which drops packets with no queue. We have only a unit test of that.
**A cost:** on that home line with no other loss, `cubic` had medians of 171 and 80 ms. With eight proofs a tick its farthest link fell behind for good, and BBR's did not.

## On real machines

These are [real-lines.toml](../scenarios/real-lines.toml): 80 relays in 2 shards, 7 builders, 1,500 items a second for 30 s, and 1 s blocks. The sites lie in a row, with round trips of 20, 80, 140, 170 and then 200 ms, and three machines at each.
Each machine drops a share of what it sends to any other. Wallets are on their relays' machines, and lose nothing. The machines differ in speed, have time stolen, and spend about a core of four on their tunnel. Each row is one run, with nothing apart in its p99.

| | loss, % | six ticks | p50, p99, worst | `unconfirmed` | `final`: p50, p99, s |
| --- | --- | --- | --- | --- | --- |
| `cubic`, with fillers | 0 | kept | 0.97, 1.80, 3.06 | 0 | 2.2, 2.9 |
| | 0.1 | kept | 1.32, 2.67, 4.16 | 0 | 2.5, 3.6 |
| | 1 | **broken** | 2.44, 5.28, over 9.7 | 4.5% | 7.5, 10.8 |
| `bbr` | 0 | kept | 1.00, 1.81, 2.88 | 0 | 1.9, 2.6 |
| | 0.1 | kept | 1.09, 2.01, 2.98 | 0 | 2.0, 2.7 |
| | 1 | kept | 1.35, 2.64, 4.11 | 0 | 2.3, 3.4 |
| | 2 | kept | 1.49, 2.92, 4.22 | 0.004% | 2.6, 3.7 |
| | 5 | kept | 1.66, 3.19, 4.51 | 0.005% | 3.2, 4.6 |
| links over KCP, and services over `bbr` | 1 | kept | 0.94, 1.74, 2.55 | 0 | 1.9, 2.6 |

The loss was changed as the load began, so four of these runs had warmed up under the loss of the run before: `bbr` at 0, 2 and 5%, and `cubic` at 0.1%.
Under `cubic` at 1%, relays hung up on 5,172 links, and four builders were shedding work at the end. At 2% under `bbr` one builder took its line for full, and stopped its exports. We did not find out why.

We began with 120 relays, 10 builders and 2,500 items a second, which kept the machines 80% busy. At 1% loss `cubic` had a p99 of 8.48 and 40% `unconfirmed`. `bbr` had 3.12, but **that run was void,** with 36 late pairs on machines that were short.

## Whole nodes with fresh starts

**Fresh starts came after those runs, and have not run on many machines.** These are real processes and real TCP on four cores of one busy machine: `lines play` with `small.toml`, but 1 s blocks and 30 s of load. That is 24 relays and 4 builders, with the free prover.

| | loss, % | six ticks | p50 | p99 | worst | `unconfirmed` | links that relays hung up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bbr`, alternately with the next | 1 | kept | 1.07; 1.05; 1.01 | 2.20; 2.17; 2.10 | 3.10; 2.92; 2.90 | 0 | |
| **with fresh starts** | 1 | kept | 0.95; 0.95; 0.96 | 2.04; 1.94; 2.07 | 3.17; 2.71; **3.53** | 0 | 95 |
| and a third of the relays and a builder killed for 8 s | 1 | kept | 1.01 | 2.15 | 3.48 | 0 | |
| | 5 | kept | 1.23 | 2.69 | 3.98 | 0 | 123 |
| | 10 | **2 pairs late** | 1.77 | 3.51 | 6.52 | 0.8% | 199 |
| | 15 | **287 late** | 2.47 | 5.55 | 10.50 | 9.4% | 440 |

So fresh starts gain about a tenth of a tick, and no run of 30 s shows a gain in the worst pair. Relays hung up 97 links in a run with no loss, so links begin to flap at about 5%. That count includes the network's start and its end.

## In the simulator

`loss_percent` delays a write by a round trip for each time in a row that its unluckiest packet is lost, and by 200 ms more if that is its last. A test holds it to the race above. It has no congestion control, and leaves consensus and pieces as they were.

| simulated; p99 and worst, ticks | no loss | 1% | 2% | 5% | 10% | 20% |
| --- | --- | --- | --- | --- | --- | --- |
| `real-lines` | 1.49, 1.85 | 2.23, 3.03 | 2.46, 3.63 | 2.98, 4.31 | 3.43, 4.78 | 4.74, broken |
| 1,000 relays in one mesh, 5,000 items/s, 16 s | 2.21, 2.80 | 2.81, 4.00 | | | | |
| 1,000 in 4 shards, a third killed for 12 s | 2.57, 3.80 | 3.19, 4.56 | | | | |
| `sharded`, full size, 14 s | 2.70, 3.14 | 3.53, 5.22 | | | | |
| the same, `--target fast --machines 160 --cores 8` | | 3.47, 5.43 | | | | |

**So at full size 1% leaves little margin.** Six ticks held, but 0.7% of the requests for `replicated` ended `unconfirmed` in `sharded`, and 0.2% in the run with faults. Both fail the bound of 0.1%.

**Does a lost packet pass for a full line?** Sometimes. A beat that waits over 150 ms makes its sender [pause](full-lines.md) for a tick, and on a far link one lost packet does that. We tried two cures, and kept neither:

| p99 and worst, ticks | `real-lines`, 1% | 5% | 240 relays and 40 builders, 1% | `sharded`, 1% |
| --- | --- | --- | --- | --- |
| **as it is** | 2.23, 3.03 | 2.98, 4.31 | 2.26, 3.63 | 3.53, 5.22 |
| [allow a round trip and a quarter](results/real-lines-long-wait.patch) | 2.21, 3.24 | 2.89, 4.06 | 2.24, 3.62 | 3.47, 4.86 |
| pause only for a wait of a whole tick | 2.19, 3.14 | 2.64, 4.00 | 2.17, 2.92 | 3.42, 4.69 |

Each is one seed. Neither gains over 0.11 tick of the p99 at 1%, though both trim the worst pair at full size. Both would delay the relief of a line that is full, and we have not played them on thin lines.

## Priority over the chain's bytes

We measured first, and built nothing. Consensus, pieces and fetches each have connections of their own, so no loss of theirs holds up a link. Pieces already wait while an export leaves. On a link, notices and catching up wait for all else, but one that has begun is not overtaken.

| at 1% loss; p99, ticks | with the chain's bytes | without |
| --- | --- | --- |
| simulated, 40 builders, a notice of 95 KB each second; without means that [it holds up nothing](results/real-lines-notices-apart.patch) | 2.26; `replicated` 1,111 ms | 2.29; 1,131 ms |
| `lines play`, 12 relays on home lines, pieces of about 1.2 MB each 10 s; without means no chain | 3.32; `replicated` 1,522 ms | 3.30; 1,466 ms |
| the same, but the 4 builders have home lines, as have 8 of the relays | **3.86,** and 4.13 around blocks | 3.17 |

Each is one run, and the last two shared a busy machine. So a second connection for notices would buy nothing. The chain's bytes do cost time where a builder's pieces fill its uplink, which there took over a second for each block.
That line is a fortieth of what a builder is taken to have. The cure would be to pace a deal by `--uplink-mbit`, at a cost to `final`.

## Why not forward error correction

It won the race on time. [Links over KCP](results/real-lines-kcp.patch) had the same p99 at 1% loss as TCP has with none. But:

- That trial has no congestion control, sees no close, and has no defence against forged packets. A transport that tells a full line from a lossy one is the hard part, and BBR is that part.
- It took 0.026 core more at each relay, where the whole budget is 0.13 and is nearly spent. Its parity is 15% more bytes, which the lab's meters did not see.
- It needs UDP through every firewall, and so TCP beside it.

Six ticks hold without it. It is the way to a p99 of two ticks on lossy lines. It could come later as a service that a node may offer, since an older node refuses an unknown service and takes no offence.

## Our wrong guesses

- That the lab's nodes tuned their sockets. Its wrappers hid the socket, so no run had sent a filler or seen the kernel's round trip, even with `--outside round-trip`.
- That setting BBR would be the end of it. A race of 35 s hid its stalls.
- That `cubic` would collapse in a whole network as it does on one far link. Near neighbours carry much of the load, so it is late and not dead.
- That one busy machine could rank the designs in whole networks. One build at 1% loss had a p99 of 2.28 ticks and then 3.40 there, with the builders moved apart in between, and at 3% it had 2.35.
