# A place in the fan-in

**The problem.** In a healthy real run at full size, at 0510e68c, 476 relays took in over 1.9 MB/s for some 10 s, and the worst 2.26. 113 of its 160 machines were short. Six earlier runs had 0 to 61 such relays.

## Which proofs they were

Four inputs leave a relay room for about 13 more proofs in 10 s. It kept up to two ailing inputs beside the standbys that replaced them, which is 40 more. Only those that were behind and needed nothing were on a ration.
[Since `hurry` counts as a need](a-second-way.md), that left out every robbed peer with a segment 1.5 ticks old. Peers that answered late, or whose beats were overdue, had never been on it.

The *heat* is simulated: 500 relays in two shards, on 23 shared machines at a slowness of 1.4. Hosts take 40% or 75% more from up to six of them, and 8% of the relays are paused for 1.1 s every 3 s. [Its files](results/a-place-in-the-fan-in) are kept. Each row is one run.

| | relays that took over 92 proofs in 20 ticks | the most | the worst relay's MB/s in | out |
| --- | --- | --- | --- | --- |
| before | 55 | 120 | 2.09 | 2.93 |
| a peer with late segments has its place back from the standby | 41 | 105 | 1.89 | 2.97 |
| and every other spare input is on the ration | 22 | 104 | 1.81 | 2.82 |
| **as it is:** that, with only two such peers off the ration | not counted | | 1.87 | 2.79 |

Before, those 55 relays' extra inputs were 48% on the ration, 29% for `hurry` or vouchers, and 21% for late answers or beats. A resting relay's two offers add none, since they go only to peers that take its proofs anyway.
So the heat keeps the bound, with little to spare. Its late pairs at short machines were 63 before, and are 75. We did not trace what is left beyond the ration. A change of inputs costs a proof or two, and a paused relay reads its proofs in a bunch.

**The invariant that was missing:** a relay takes its fan-in and a ration, whatever its peers say. A fold has room for no more. Two places stay with the best peers, so a liar keeps only a place that it could have kept by censoring unnoticed.

## The margin

Three builders of ten begin to censor at 5 s, while relays on the short machines rest. Simulated, with about 210,000 judged pairs a run. Each cell is before; after.

| seed | pairs over 3 ticks | over 4 | the worst, from the acknowledgement | the worst relay's MB/s in |
| --- | --- | --- | --- | --- |
| 2, on two bases | 496; 543 | 104; 125 | 4.73; 4.67 | 1.74; 1.70 |
| 3 | 1,324; 1,285 | 347; 453 | 4.44; 4.48 | 1.71; 1.67 |
| 4 | 555; 560 | 116; 112 | 5.35; 5.35 | 1.72; 1.68 |
| 5 | 258; 163 | 5; 0 | 4.10; 3.81 | 1.84; 1.74 |

The same among 400 relays, of which a tenth prove the empty set and always say `hurry`:

| seed | pairs over 3 ticks | over 4 | the worst | the worst relay's MB/s in | late pairs at short machines |
| --- | --- | --- | --- | --- | --- |
| 2 | 208; 195 | 35; 34 | 3.26; 3.23 | 1.79; 1.56 | 0; 13 |
| 3 | 486; 638 | 72; 88 | 3.53; 5.16 | 1.91; 1.60 | 0; 0 |
| 4 | 5,138; 5,411 | 4,539; 4,762 | 4.03; 4.40 | 1.71; 1.59 | 112; 112 |
| 5 | 344; 406 | 27; 17 | 4.10; 4.06 | 1.71; 1.56 | 33; 31 |

So against censoring builders alone the margin is as it was. **With such liars too it is a little thinner,** since they now cost an honest standby its place. No judged pair was late.
To give up the input on the feeds' ring, and not the standby, might win that back. It was not tried.

**Bytes out are not bounded by this.** Eight relays passed 3.1 MB/s in the real run. A sound relay beside robbed ones can be the input of all its eight peers, and only it could limit that. No real run has had this change.

## The gentle deal

A robbed builder [spread its pieces](a-robbed-builders-pairs.md) over half of the block interval, however small the batch. The simulator does not wait for deals, so this is the dealer's own code in virtual time, with 7 relays:

| until its deal returns | usual | gentle |
| --- | --- | --- |
| 1 s blocks: an empty batch; a rated one | 0; 0.10 s | 0.43 s |
| 10 s blocks | 0; 1.63 s | 4.29 s |

`final` pays only part of that, since a builder also goes by the deals of over a third of the others. We have no real run with 1 s blocks. These have 10 s blocks at full size, on two sets of machines and with other changes between them, so they compare only roughly:

| | without: `sharded-faults` | with: `sharded-faults` | with: healthy |
| --- | --- | --- | --- |
| deals ended, from the block's being ready: p50; p90 | 2.6; 3.9 s | 3.5; 6.6 s | 3.5; 6.7 s |
| from decided to witnessed, p50 | 2.35 s | 2.51 s | 2.94 s |
| pairs that were slow for an export's time on the wire, %: around blocks; between them | 0.86; 0.18 | 2.38; 0.76 | 1.02; 0.43 |

It has a cost, and the last row shows no gain. **So it is taken out.** [The patch](results/gentle-deals.patch) puts it back.
