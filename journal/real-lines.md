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

REAL

## In the simulator

`loss_percent` delays a write by a round trip for each time in a row that its unluckiest packet is lost, and by 200 ms more if that is its last. A test holds it to the race above. It has no congestion control, and leaves consensus and pieces as they were.

| simulated; p99 and worst, ticks | no loss | 1% | 2% | 5% | 10% | 20% |
| --- | --- | --- | --- | --- | --- | --- |
| `real-lines` | 1.49, 1.85 | 2.23, 3.03 | 2.46, 3.63 | 2.98, 4.31 | 3.43, 4.78 | 4.74, broken |
| 1,000 relays in one mesh, 5,000 items/s, 16 s | 2.21, 2.80 | 2.81, 4.00 | | | | |
| 1,000 in 4 shards, a third killed for 12 s | 2.57, 3.80 | 3.19, 4.56 | | | | |
BIG

**Does a lost packet pass for a full line?** Sometimes. A beat that waits over 150 ms makes its sender [pause](full-lines.md) for a tick, and on a far link one lost packet does that. We tried two cures, and kept neither:

| p99 and worst, ticks | `real-lines`, 1% | 5% | 240 relays and 40 builders, 1% |
| --- | --- | --- | --- |
| **as it is** | 2.23, 3.03 | 2.98, 4.31 | 2.26, 3.63 |
| [allow a round trip and a quarter](results/real-lines-long-wait.patch) | 2.21, 3.24 | 2.89, 4.06 | 2.24, 3.62 |
| pause only for a wait of a whole tick | 2.19, 3.14 | 2.64, 4.00 | 2.17, 2.92 |

The first gains nothing that one seed can show. The second gains under a tenth of a tick at 1%, and a full line would get its relief a second later.

## Priority over the chain's bytes

PRIORITY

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
