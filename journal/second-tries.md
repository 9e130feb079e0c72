# Refusals and second tries on a robbed machine

## The questions

At full size, a wallet's second try out of a robbed machine took up to 4 s. On one machine it takes 0.4 s at worst, so the rented machines' tunnels must have a part in it.

1. Where does such a try lose its time: in the dial, the upload or the answer? Are packets lost?
2. Does it gain from relays that give way to the rest of their machine, that rest from the mesh, or that refuse less?

## The rig

Real processes on 11 rented machines of 8 cores: 264 relays, 33 on a machine, and 3 builders, with 24 s of load from wallets that resend. Each run was played once.
We brought a real-time loop that takes 55% of a machine, but this set's hosts also stole 20 to 65% from three or four machines. That changed from run to run, so rows compare only roughly.
A pair is *slow* here if it took over 850 ms, which 0.6 to 3% did at healthy machines. [The trials' switches](results/second-tries-trials.patch) are a patch against b91f0f04.

## The wallets' own process stood still

**The tunnel was not the cause.** In the runs that were not [stormed](#a-storm-of-retries), no machine's kernel dropped a datagram, and all but a few retransmissions were probes that proved needless.
With 60% stolen, a second try was logged after 45 ms at the median, 0.3 s at p99 and 0.5 s at worst, unless this happened:

| run | stolen | when all the machine's wallets stopped sending | for | requests that were under way took up to |
| --- | --- | --- | --- | --- |
| as it was | 57% | 6.8 s | 2.2 s | 1.6 s |
| relays rest sooner, and refuse less | 59% | 7.6 s | 5.0 s | 1.8 s |
| a buffer of 140 KB for each connection | 63% | 3.2 s | 9.3 s | 3.8 s |

That machine's relays went on answering other machines' wallets meanwhile. The wallets share one Go process, and each upload made about 120 KB of garbage there. So we suspect its collections.

| garbage for each upload | KB | now |
| --- | --- | --- |
| The shipped client's body passed through two new buffers, in five writes. | 64 | It goes to the kernel in one write, with no copy. An upload and its server's side allocate 11 KB, from 75. |
| The lab derived a key for each sender that it had not seen. | about 45 | It derives them before the load. No byte, time or place of a send changes. |

**That cause is likely, and not shown.** On a second set of machines we traced the collections. In 24 s of load the process had three as it was, at about 2, 9 and 18 s, and one with both changes. That one was due to the launch's garbage, which is now collected before the load.
But no relays' machine there lost over 22%, no collection took over 0.2 s, and no wallet stood still. `GODEBUG=gctrace=1` in a run at full size would settle it.

## Rest sooner

A starved relay's bytes were already a quiet mesh's: 0.3 to 0.45 MB/s each way. But a relay was starved only at four times a fold's price. From twice the price it was *crowded*, and still took two inputs and sent every proof to each peer.
Far more machines lose a quarter of their time than a half, and those have most of the slow pairs.

**Now a crowded relay does as little as a starved one, while all is calm.** That is the quiet mesh's test: its builder aligns and reports no strays or level, and no peer has said `hurry`, for 8 ticks. When the calm ends, it is crowded as before.
A relay whose folds take under twice their price does what it did. On machines that lost 2, 3, 11, 18, 21 and 28%, relays were crowded for 0, 0, 9, 61, 43 and 66% of the time.

The first set played only a first form, which began at 1.5 times the price or at wakes 2 ms late, and did not ask for calm.

| stolen | as it was: slow pairs beyond a healthy machine's, %; refused, % | the first form |
| --- | --- | --- |
| 21 to 28% | 1.5 to 7.2; 0.1 to 3.5 | 1.6; 0 |
| 35 to 40% | 8.7 to 10.6; 2.6 to 15 | 3.5; 0.2 |
| 52 to 62% | 13 to 21; 35 to 49 | 11 to 12; 45 to 51 |

The second set played the design, in turn with the old rule, twice each. The loop took 35% of two machines. Two more runs are left out, since a builder started after the load.

| those two machines | as it was | the design |
| --- | --- | --- |
| slow pairs beyond a healthy machine's, % | 3.7, 3.7, 4.3, 3.2 | 3.4, 2.6, 3.2, 3.6 |
| refused, % | 1.6, 1.0, 0.3, 0.4 | 0.2, 0.1, 0.1, 0.7 |
| MB/s to peers | 40 to 44 | 25 to 33 |

So the gain in the wait is small there. **The design's runs had the worse p99,** 1.87 and 1.85 ticks for 1.73. A host stole a fifth from one builder in just those two, and the time was lost in builders' folds, off their cores.

Simulated: a quarter of `sharded-10s.toml` on 40 shared machines, for 14 s, with nothing apart. One run each, of one seed. The first 4 s have three quarters of the slow pairs.

| | p99, ticks | pairs over 2 ticks, %: all; after 4 s | `prover_busy` | the mean relay's cores | a builder's |
| --- | --- | --- | --- | --- | --- |
| as it was | 2.28 | 1.57; 0.48 | 3,302 | 0.108 | 1.74 |
| it rests, with two inputs | 2.24 | | 3,065 | 0.106 | 1.76 |
| one input, with no rest | 2.16 | | 3,080 | 0.107 | 1.75 |
| **one input, and rest** | **1.99** | 0.97; 0.32 | 2,837 | 0.105 | 1.76 |
| [and also from 1.5 times the price, by a mean of 8 folds](results/resting-by-a-slow-mean.patch) | 1.99 | 0.97; 0.33 | 2,822 | 0.101 | 1.76 |
| by that mean alone | 2.26 | 1.47; 0.37 | 3,019 | 0.101 | 1.76 |

The mean of 8 folds adds a rule and no gain in the wait. It would also rest a fifth of the relays on a machine that loses a tenth of its time, so it lost.

The same quarter, with a hostile tenth of the relays from 7 s. Both columns, and the real runs of the design, have `hurry` in the usual mesh too. Without it, the design's worst judged pairs were 5.88 and 5.37.

| as it was; now | judged p99 | the worst judged pair | late pairs at short machines |
| --- | --- | --- | --- |
| 3 of 10 builders censor | 3.14; 3.06 | 6.07; 5.65 | 20; 32 |
| one stalls, one equivocates and one lies | 3.03; 2.94 | 5.25; 5.37 | 49; 32 |

## Refusing is not overdone

We raced the ration, which goes by the mean fold and two deviations, against milder ones. These are 22 real relays, of which six share one core with the real-time loop. A pair is slow from 775 ms, since this rig's exports are quick.

| the six's refused; slow, % | 30% taken | 40% | 50% |
| --- | --- | --- | --- |
| **as it is** | 27; 1.9 and 29; 5.2 | 53; 8.3 | 66; 11.7 and 69; 8.1 |
| one deviation | 11; 5.4 | 29; 9.0 | 55; 14.0 |
| the mean, in a quarter of a tick | 11; 3.0 | 27; 9.7 | 49; 14.1 |
| the mean, in a third | 7; 4.4 | 13; 9.2 | 31; 16.4 |
| no ration | 0; 3.7 | | 12; 45 |

Up to 40%, half or more of the refusals buy nothing that shows. But on the rented machines, a milder ration only moved the cost: at 56 to 62% stolen it refused 17% for 45 to 51%, and 16% of the pairs were slow for 11 to 13%.
There 8 to 10% of the refused items were slow, and 14 to 16% of the accepted ones. So the ration stays. What made a refusal dear was its garbage.

## What else lost

- **Folds at a niceness of 10.** A machine with the loop refused 75% for 79 to 84%, and had as many slow pairs. The tunnel is in another scheduling group, which niceness does not reach.
- **One write from a buffer of 140 KB for each connection,** with `cubic`. That was the longest standstill above.
- **No rest at all.** With the loop, a second try took 0.9 s at p99 for 0.8, and 0.5 for 0.4. So a flag that asks peers for fewer proofs was not built: it would save a resting relay under one proof a tick.

## A storm of retries

A refusal for `prover_busy` counts as demand. With a quarter of all relays refusing nine items in ten, and the backlog of a standstill, healthy relays said `over_rating` for the last 4 s of one run.
Another run's load began before its nodes were ready. The wallets' retries then kept the network overloaded for all 20 s that were left, and the robbed machines' tunnels lost packets. We did not pursue either.
