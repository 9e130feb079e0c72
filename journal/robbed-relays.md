# A robbed relay knows it from its wakes

**The problem.** At full size, four machines of 33 relays lost 33 to 59% of their time to their hosts, and had a third of the slow pairs. They stayed about 90% busy while their relays refused most items.

## What a trace of each tick showed

A relay learnt of a shortage only from its folds, and an idle relay has none.

- **A load began with the mesh's full work.** The first folds then took a second each, and the ration began only after two or three of them. Meanwhile the relay accepted items, or held them in its lobby.
- **The ration came and went.** A fold either meets an absence of its core or does not, so it takes about its price or many times that. The average that starts the ration hovered at its threshold.
- **It could refuse clients before it rested.** The ration began at three times a fold's price, and the rest at four.

## The design

A relay in shards keeps the mean lateness of its last 32 or so wakes, each counted for 50 ms at most. Above 5 ms it is *robbed*. No peer's word enters into that.

- Late wakes alone change nothing. But a robbed relay believes one slow fold, and a fold that is overdue before it ends. It then rations and rests at once, and holds nothing in its lobby for the prover.
- It keeps both until its folds are down to twice their price, or its wakes are on time.

Resting is as it was: it ends while the relay's own vouchers or an input's are overdue.
The 5 ms comes from the trace at full size. A task there waited for a worker 7 to 14 ms in the mean on the worst machines, and at most 2 ms on nine in ten. The lateness of wakes itself was not traced.

## Real processes

24 relays and a builder on 4 cores, with 1,800 items from wallets that resend. Eight of the relays share one core with a real-time loop that takes 55% of it, in bursts of 10 to 100 ms. One run for each seed.

| | slow pairs, but for retries | slow for retries | slowest answer, s | `prover_busy` | p99, ticks |
| --- | --- | --- | --- | --- | --- |
| as it was: seeds 3; 4; 5 | 35; 22; 14 | 11; 20; 18 | 1.82; 1.57; 1.69 | 451; 514; 475 | 2.81; 3.31; 2.94 |
| with two inputs for late wakes alone | 1; 7; 1 | 20; 37; 16 | 1.13; 1.44; 1.20 | 654; 811; 477 | 3.38; 6.22; 1.91 |
| **the design:** seed 3 | 0 | 14 | 1.24 | 532 | 1.73 |

A third of these relays are robbed, so a wallet often finds all three of its relays busy, and pauses for a second. More refusals then cost what they save. The robbed relays' cores and bytes did not change: they rested already.
The simulator's wakes are hardly ever late, so it shows little of this. None of it has run at full size.

## What lost

**Two inputs for late wakes alone,** so that a load would begin with less work. We simulated a quarter of the network with every relay held to be robbed.
In health the p99 with nothing apart was 1.91. But with three censoring builders and a hostile tenth of the relays, the worst pair took 8.51 ticks. It took 5.61 without this rule.

## Wrong guesses

**That the robbed machines' relays went on with all of the mesh's work.** Their provers took 0.8 to 1.4 cores on the three worst machines, and 2.95 on healthy ones. Those machines were busy with stolen time, over 4 cores of 8.
