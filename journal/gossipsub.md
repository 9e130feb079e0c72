# Against GossipSub

## The question

A team that needed to spread items would reach for libp2p's GossipSub. What does Tidewater buy over it, and what does it cost?

## The race

`go run ./experiments/gossipsub` runs one scenario on three carriers, as real processes on one machine:

- **Tidewater**, started and audited by the code of `tidewater run`, with no chain.
- **GossipSub, proofs**: each item travels with its 128 KB proof, and every node checks it once. This is the rival, since a builder ends up with proven items.
- **GossipSub, bodies only**: the first relay checks the proof and drops it. A builder can't tell a valid item from a forged one, so this is a floor and not an alternative.

All three have the same clients and sends (Zipf 0.5 over relays, 1% invalid, 1% sent twice), the same eight links a relay, TCP with TLS and yamux,
round trips of 20 to 200 ms, and the `rated` prover. One function scores them. A rate is *held* if 99% of all (valid item, builder) pairs arrive within
six ticks, so a refused item counts as missed. Each heat is 5 s of warm-up and 8 s measured, and Tidewater's network is rated for the load that it is given.

GossipSub is go-libp2p-pubsub v0.19, the newest that builds with our libp2p. It has no signatures, no peer scoring, no disk and no admission.
Its queues hold 3 s of load, IDONTWANT is on with its flood limits lifted, message IDs don't hash the proof, and a builder has 8 feeds so as to get fewer copies.
Each node has two threads: with bodies at 500 items/s, one, two and four threads took 0.21, 0.25 and 0.37 of a core, but one thread failed with proofs at 100 (on a very busy machine).

## Results

32 relays and 2 builders, commit 73b6e64, one run of each heat. Bytes and CPU are those of the mean relay, without clients' uploads in the bytes.
**The 32-core VM was shared** with low-priority simulations, and the relays never got more than 23 cores. Every ceiling here is that machine's CPU, so read
the ceilings as ratios. Raw results: [gossipsub.json](results/gossipsub.json).

| items/s | carrier | held | not accepted | accepted, then late or lost | wait p50, ms | p99, ms | MB/s in | cores | of which prover | RSS, MB |
| --: | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 50 | Tidewater | yes | 0.0% | 0.0% | 412 | 812 | 2.0 | 0.11 | 0.09 | 68 |
| 50 | GossipSub, proofs | yes | 0.0% | 0.0% | 89 | 142 | 46.8 | 0.25 | 0.05 | 148 |
| 50 | GossipSub, bodies only | yes | 0.0% | 0.0% | 81 | 129 | 0.1 | 0.07 | 0.00 | 50 |
| 100 | GossipSub, proofs | yes | 0.0% | 0.0% | 90 | 151 | 94.3 | 0.42 | 0.10 | 239 |
| 200 | Tidewater | yes | 0.0% | 0.0% | 437 | 822 | 2.2 | 0.17 | 0.14 | 71 |
| 200 | GossipSub, proofs | yes | 0.0% | 0.0% | 173 | 842 | 183.4 | 0.71 | 0.22 | 443 |
| 200 | GossipSub, bodies only | yes | 0.0% | 0.0% | 80 | 129 | 0.5 | 0.17 | 0.01 | 67 |
| 300 | GossipSub, proofs | yes | 0.0% | 0.0% | 745 | 1,655 | 160.7 | 0.72 | 0.29 | 570 |
| 500 | GossipSub, proofs | **no** | 0.0% | 78.3% | never | never | 129.5 | 0.68 | 0.24 | 569 |
| 1,000 | Tidewater | yes | 0.0% | 0.0% | 466 | 852 | 2.5 | 0.37 | 0.31 | 76 |
| 1,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 80 | 129 | 2.5 | 0.39 | 0.03 | 127 |
| 2,000 | Tidewater | yes | 0.8% | 0.0% | 628 | 1,719 | 2.7 | 0.58 | 0.50 | 80 |
| 2,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 82 | 130 | 5.0 | 0.58 | 0.06 | 179 |
| 3,000 | Tidewater | **no** | 13.3% | 0.0% | 966 | 2,089 | 2.7 | 0.73 | 0.64 | 84 |
| 3,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 87 | 143 | 7.4 | 0.58 | 0.10 | 215 |
| 4,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 182 | 814 | 8.5 | 0.52 | 0.13 | 240 |
| 6,000 | GossipSub, bodies only | **no** | 2.5% | 3.6% | 636 | 4,498 | 9.2 | 0.59 | 0.19 | 280 |

Tidewater's audit passed in all five heats: at 3,000 items/s it refused 13% with an explicit error, and delivered the rest in time.

GossipSub can also send whole messages on only four to six of its links, and IDs on the others (`--mesh 4`). That saves it up to half of its bytes,
and with bodies only it then held the highest rate that we tried:

| items/s | carrier | held | not accepted | accepted, then late or lost | wait p50, ms | p99, ms | MB/s in | cores | of which prover | RSS, MB |
| --: | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 200 | GossipSub, proofs | yes | 0.0% | 0.0% | 143 | 256 | 84.4 | 0.49 | 0.20 | 374 |
| 300 | GossipSub, proofs | yes | 0.0% | 0.0% | 231 | 457 | 117.7 | 0.66 | 0.30 | 523 |
| 500 | GossipSub, proofs | **no** | 0.0% | 69.2% | 3,704 | never | 132.0 | 0.68 | 0.29 | 680 |
| 6,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 148 | 264 | 8.0 | 0.67 | 0.19 | 258 |

With 100 relays and 4 builders on the same cores:

| items/s | carrier | held | not accepted | accepted, then late or lost | wait p50, ms | p99, ms | MB/s in | cores | of which prover | RSS, MB |
| --: | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 100 | GossipSub, proofs | **no** | 0.0% | 34.0% | 2,503 | never | 42.2 | 0.22 | 0.08 | 251 |
| 1,000 | Tidewater | yes | 0.0% | 0.0% | 650 | 1,409 | 2.7 | 0.20 | 0.16 | 74 |
| 1,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 142 | 239 | 2.5 | 0.20 | 0.01 | 113 |
| 2,000 | Tidewater | **no** | 39.0% | 2.9% | 1,585 | 3,308 | 2.2 | 0.19 | 0.15 | 74 |
| 2,000 | GossipSub, bodies only | yes | 0.0% | 0.0% | 734 | 2,308 | 4.3 | 0.21 | 0.02 | 149 |

## What it shows

**With proofs, Tidewater carries about seven times the rate on a sixtieth of the bytes.** It held 2,000 items/s on 2.7 MB/s. GossipSub held 300, on 161 MB/s, and
that only on loopback: a relay gets seven copies of each proof, so a gigabit link would be full at 135 items/s. IDONTWANT hardly helps until queues build up, because
the copies are already on their way. And since every node pays for every item, a larger network on the same cores holds less: at 100 relays it failed at 100 items/s.

**Tidewater loses on latency**, at every rate that both hold with room to spare. At 50 items/s its p99 is 812 ms against 142. It waits for a tick at each hop, and GossipSub forwards at once.

**It loses on bytes at low load.** Eight proofs a tick are 2 MB/s whatever is in them. That is less than GossipSub with proofs from about 2 items/s, but more than
bodies only up to 1,000. Beyond that, taking each body once beats taking it eight times.

**It loses on the highest rate to bodies only**, 2,000 against 4,000, or 6,000 with the smaller mesh. We had expected to win, since the starting design put GossipSub
at 157 µs or more an item at each node. Under load it fell to about 100 µs. And Tidewater pays 5 ms to fold each item, once in the whole network, which is more than
32 GossipSub nodes spend on forwarding it. That should turn round in a larger network. It had not at 100 relays, where the relays' own ticks take about 11 cores.

**They fail differently.** GossipSub said yes to every item at 500 items/s, and 78% of the pairs were late or lost. Tidewater refuses. But its promise needs CPU: with 104 processes on about
19 cores at 2,000 items/s it refused 39%, and 2.9% of the pairs that it had accepted were still late. The audit failed that heat.

By arithmetic, not measured: at the rated 20,000 items/s a GossipSub relay would take in 19 GB/s with proofs. With bodies only it would take 49 MB/s (27 with the
smaller mesh) and about two cores. Tidewater's bound is 8.9 MB/s.

## The choice

Tidewater, wherever each item needs a large proof and there are more than a few a second. If a chain's items need no such proof, or 0.7 s matters more than bandwidth, GossipSub is the better tool.
It stays out of the product's binary.

## What went wrong on the way

Two earlier races and the tuning runs are in [gossipsub-earlier.json](results/gossipsub-earlier.json), whose binaries did not know their commits. The tables above are the third race, whole.

- In the first, Tidewater accepted nothing at 3,000 items/s, and bodies only failed at 4,000. The load generator was later found to collapse at such rates, faulting in pages for
  fresh proofs. That was fixed before the second, and results now carry the generator's lag.
- During the second, other work at times left the relays as few as 12 cores. GossipSub with proofs then failed at 200 items/s, and Tidewater at 1,000 by refusing 2%.
  Two of Tidewater's heats had late pairs: 18 at 3,000 items/s, and 3,890 at 1,500 with 100 relays. So a ceiling here is good to about a factor of two.
  At 50 items/s, bytes and p99 waits repeated to within 12%.
- GossipSub's CPU per item falls as a machine fills, probably because a node that wakes later finds more to read at once. The lab's delay line is not what
  it spends its CPU on: without round trips, bodies only took 0.23 of a core at 500 items/s on one thread, against 0.21 with them.
