# Feeds land just before their builder's export

**The problem.** The p99 wait was 2.84 ticks at full size, and the `fast` target wants 2. A trace of each segment showed one stage to blame: an item waited 350 ms at the median,
and 632 at p99, for its builder's next export and for any ride. Relays and builders ticked at phases that had nothing to do with each other.

Figures are simulated unless marked, one run each. *Rented* is `sharded.toml --target fast --machines 160 --cores 8 --until 7s`, where hosts steal up to 43% of a machine's time.
Those heats were stopped 1.5 s after the load, so they say nothing of inclusion.

## The roofline

One proof a tick puts a whole tick into the p99: an item waits up to 500 ms for its segment to close. So a p99 of 2 ticks means that the rest of the way, *D*, passes 490 ms by under 5 ms on average.

| stage, ms | limit | p50 / p99, rented |
| --- | --- | --- |
| the relay's fold | 6 to 20 inputs at 5 ms | 85 / 199 |
| the link, and the check | 10 to 100, and 2 | 70 / 151 |
| until the export leaves | 100 proofs take 105 on 1 Gbit/s. Their 82 new segments take 410 of CPU, which is 68 as a tree of threes on unlimited cores | 167 / 367 |
| 39 copies, the link, the check | 62 on 1 Gbit/s, hidden behind the 100 of the longest link | 99 / 148 |
| *D* | about 230 / 340 | 428 / 641 |

A model with no queues gives a p99 of 1.52 ticks; with a free prover, 1.29; and with no alignment, however builders are staggered, 2.24.

## The design

A builder gives each feed a slot, and says when its last proof landed. The feed closes as late as that allows. The builder folds the proofs four at a time as they come, and sends the copies farthest first.

A proof that misses its cut waits a whole tick, and an earlier prototype with a fixed cut lost its p99 to that. A second export would break promise 4, so a miss can't be made cheap. It can be made rare:
an offer leaves before its fold begins, so the builder knows who is coming and with how many items. It cuts as soon as all have landed, and waits longer for a feed that has more at stake.

## What each change gains by itself

Each row takes one thing out of the finished design.

| rented | p50 / p99, ticks | `replicated` p99, ms | a builder's cores |
| --- | --- | --- | --- |
| **the design** | **1.37 / 2.07** | 1,169 | 2.12 |
| no aligning, and so rides | 1.79 / 2.77 | 1,504 | 1.53 |
| no slots: all feeds aim at one moment | 1.49 / 2.28 | 1,268 | 2.12 |
| no tree: parts of 8, on half of the cores | 1.44 / 2.30 | 1,272 | 1.97 |
| a fixed cut, 20 ms after the last slot | 1.36 / 2.18 | 1,230 | 2.13 |
| all copies at once | 1.41 / 2.13 | 1,191 | 2.12 |
| half the round trip, in place of the builder's word of landings | 1.37 / 2.07 | 1,160 | 2.13 |

So the word of landings gains nothing in a healthy network. It stays for what a round trip doesn't show: in the prototype, at quarter size among hostile relays, it took the p99 from 2.28 to 1.86.

## What failed

These came in this order, on rented machines. All but the first folded two peers.

| trial | p99 | why |
| --- | --- | --- |
| All feeds close at once, and their distances spread the landings | 2.62 | A wrong guess. The proofs filled the builder's line for 110 ms, other builders' exports queued behind them (134 ms at p99), and the tree ended 100 ms after the last landing. |
| Parts of 14 at first, to waste less | 2.53 | Cores idled until a part had filled. Parts of 6 were no better while the landings were bunched. |
| Each relay closes early by as much as it has to spare | 2.33 | That spreads them, but a slow builder's queue looks like distance, and bunches them again. |
| The cut waits 0.62 tick for any feed, or 0.5 | 2.32, 2.29 | Every builder has a feed on a bad machine, so every export waited. |
| Parts and late places sized by the measured pace of folds | as above | On a slow machine that made parts narrow and left timely feeds out: lateness added work. Fixed sizes, and a wait by items, gave 2.18. |
| Slots by items; by items and distance | 2.04; 2.03 | Kept. |
| A window of 0.36 tick for 0.45; parts of 3 to 6 | 2.04 to 2.05 | Flat, so none of these constants is delicate. |

Not built: folding peers' proofs before the segment closes. It would take about 40 ms off *D*, for a tenth more of every relay's CPU.

## Rides stay where cores are few

Without rides every feed's proof is an input, and a builder needs 2.13 cores where it needed 1.61. Builders that share machines with relays are at 1.85 with rides, and 2.34 at worst, against a bound of 2.
Folding each feed only every other tick would cost as little, but the builder can seldom open the older row without a pull; and closing only every other tick takes one of promise 3's six. Neither was built.
So a builder aligns only if it has the cores, and the others keep the old schedule whole.

## Two peers or four

| full size | folding 2 of the 4 | folding 4 |
| --- | --- | --- |
| rented: p99 | 2.03 | 2.07 |
| 12 hostile builders and a hostile tenth of relays, from 3 s of 12: p99 / worst pair | 3.20 / **6.11** | 2.71 / 5.13 |
| there, *D* of a segment whose builder leaves it out: p50 / p99, ms | 703 / 1,814 | 644 / 1,388 |

Two peers passed with a third of the relays dead (2.06) and with hostile relays (2.20), but broke promise 3 under hostile builders. **Four stay.**

Aligning gives up the mesh's alternating phases, which we feared would slow the second path. But the soonest of four peers at random phases is as soon as one that is half a tick away. What had to change was
how long a stray's segment counts as one hop old, and so is exported by whoever gets it: 1.5 ticks, for 1.1.

## Abuses

| abuse | bound | test |
| --- | --- | --- |
| Feeds all land at the cut | 2 inputs each, and 12 late places | `TestFeedsThatAllLandAfterTheCut…` |
| A feed offers, and never proves | The cut comes by 0.7 tick, and that feed is soon not waited for | `TestAFeedThatOffersAndNeverProves…` |
| Feeds flood the builder's line in the window | Only the harm is bounded: honest feeds lose a tick, and are folded once. A read quota can't stop bytes that a socket's buffer takes in. | `TestWheneverFeedsLand…` |
| Feeds force two inputs each | Parts leave one core free, and add at most half as many inputs. One export queues at most, and then the builder sheds. | that, and `TestAnAlignedBuilderWhoseProverLags…` |
| A builder lies about landings, or keeps changing its mind | Genesis gives the phase. A word moves the closing by 0.4 tick at most, and a relay changes phase once in 16 ticks. | `TestALyingBuilder…`, `TestABuilderThatKeepsChanging…` |
| A builder claims to be far | One copy's time | `TestCopiesLeaveFarthestFirst…` |

A feed with a tenth of its builder's items can land just before 0.7 tick every time, and so add 0.35 tick to its fellows' waits. No scenario has such an attacker, or the flood.

## Results

| `--target fast`, full size, a machine for each node | p50 / p99 / worst | bound | verdict |
| --- | --- | --- | --- |
| `sharded`, 10 s of load | 1.16 / 1.75 / 2.11 | 2 | pass |
| `sharded-faults`, 12 s, with the kills from 4 s to 9 s | 1.19 / 2.31 / 4.52 | 2.5 | pass |
| `sharded-hostile`, 11 s, with the attack from 3 s | 1.40 / 2.26 / 4.98 | 3.5 | pass |
| `sharded-hostile-builders`, whole | 1.29 / 2.50 / 5.07 | 3.5 | pass |
| `sharded`, 10 s, by the second target: builders have 2 cores, and use 1.28 | 1.74 / 2.69 / 3.18 | 4 | pass |

The short runs ended 3 s after their load, before most items were included.

**On rented machines the simulator misses the target: 2.07.** Two thirds of the pairs over 2 ticks pass through the four builders whose hosts steal 28% or more.

On 40 real machines, `sharded-quarter` for 30 s gave 1.15 / 1.87, against 1.56 / 2.58 without aligning, and `replicated` took 1,067 ms at p99 against 1,413. That build folded two peers.
Both runs were void, since a sixth of their pairs were on short machines. With nothing apart the p99s were 2.76 and 2.62: two relay machines had three cores stolen in the first run, and little over one in the second.
On one real machine, `shards-local` cut down to 40 relays, 4 builders and the free prover passed with 0.75 / 1.39.
