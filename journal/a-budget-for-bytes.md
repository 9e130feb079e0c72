# A budget for a relay's bytes

**The problem.** In healthy real runs at full size with 10 s blocks, 23 and 59 relays took in over 1.9 MB/s for some 10 s, at worst 2.03. One and ten sent over 3.1, at worst 3.41. Both runs had [the ration of spare inputs](a-place-in-the-fan-in.md).

## What the worst relays take in

| MB/s over the worst 10 s | | from |
| --- | --- | --- |
| four peers' proofs | 1.05 | arithmetic |
| the shard's bodies, once | 0.36 to 0.39 | the simulator; real relays counted 0.39, with repeats |
| beats, vouchers, notices and set encoding | 0.06 | real relays' own counts |
| **two blocks' pieces** | 0.33 | the real runs' bytes for each second |
| **proofs beyond the fan-in** | 0.11 to 0.26 | the simulator |
| bodies that came twice | 0.02 to 0.11 | the simulator |

**We had allowed for one piece.** Blocks keep their interval on average, so half of them come under 10 s after the last: 9.4 to 10.6 s in the real runs. Every window that those two runs listed begins in one deal and ends in the next.
That leaves room for about 5 more proofs in 10 s, and the ration went by 13. It also counted only spare inputs. A change of inputs costs a proof too, and a relay beside a robbed peer makes two changes in every 16 ticks.

A relay that sends too much is the input of five or six peers, and serves them three times the shard's bodies.

## The design

A relay in shards counts the proofs and bodies that cross its links. Its *share* is its fan-in's proofs and its shard's rated bodies, which is 1.42 MB/s at full size.

- **In:** once it is two proofs beyond its share, it goes without one input and keeps no spare, until it has made that up. The input is an ailing one, or else the one on the feeds' ring, which has the same builder.
- **Out:** once it is two proofs beyond twice its share, the peers that have it as a standby get every other proof.

A stranded peer is exempt from both, and so is a relay that is catching up. Ailing inputs with late segments keep their places, and two sound inputs stay beside them. So a relay with two such inputs can't make anything up.
A relay with four sound inputs at the rated load is within its share, and does what it did. One whose shard lastingly carries over 1.7 times its part of the rating, and over 1,250 items a second, has three inputs throughout.

## What it gains

Simulated, with 400 or 500 relays in two shards on shared machines. Their pieces are a sixth of the full size's, so add 0.31 to the bytes in. One run each; each cell is before; after.

| heat | the worst relay's MB/s in | out | p99, ticks | the worst pair |
| --- | --- | --- | --- | --- |
| `sharded-10s.toml` for 24 s | 1.63; 1.52 | 2.83; 2.71 | 1.70; 1.70 | 3.53; 3.54 |
| [three censoring builders of ten](results/a-place-in-the-fan-in/censors.toml) | 1.63; 1.52 | 2.92; 2.67 | 2.71; 2.73 | 3.93; 4.19 |
| [and a tenth of the relays prove nothing](results/a-place-in-the-fan-in/liars.toml) | 1.52; 1.52 | 2.30; 2.30 | 2.84; 2.83 | 3.68; 3.66 |
| `sharded-hostile.toml` for 22 s, with hostile peers' bytes | 7.43; 7.23 | 6.80; 6.91 | 2.86; 2.91 | 3.85; 3.86 |
| [robbed and paused relays](results/a-place-in-the-fan-in/robbed.toml), which fails both ways | 1.87; 1.65 | 2.79; 2.77 | 14.9; 15.9 | 30; 32 |

By that sum the worst relay at full size comes to about 1.86 MB/s. **That is little slack,** and the last row would still pass the bound: a relay that was paused reads a second's bytes at once. No real run at full size has had this change.

## Not built

- **Pieces that are never under 10 s apart.** Each deal would then be as late as the latest so far, and `final` with it.
- **Three inputs whenever all is calm.** It saves 0.26 MB/s, but it is a quiet mesh that genesis has not asked for.
- **Holding back the count of offers in a beat,** which skips one proof with no new subscription. The sender would take that for a full line.
