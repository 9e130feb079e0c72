# A relay's cores, its pauses and its demand

A healthy real run at full size, at 77616a83, had a ninth of the median machine stolen. Its p99 was 2.82 ticks with nothing apart, and it had 1,147 late answers. These are the trials that followed it.

Unless it says otherwise, a figure is of one simulated *heat*: a quarter of `sharded-10s.toml` on 40 shared machines, for 11 to 14 s, with nothing apart. [The heats with faults](results/a-relays-slack) are kept. **Nothing here has run at full size.**

## The mean relay's cores

The bound is 0.13. That run had 0.119, but only because robbed relays rest. **On the 26 machines that lost under 5% of their time, a relay took about 0.133,** of which 0.094 was its prover. So a quiet set of machines could fail by this bound.

A profile of one real relay at a shard's load was flat outside the prover. But on shared machines most ticks have a prefold, since a relay is nearly always *pressed*: a slow fold would miss the last slot. A prefold is one more input.

| [each by itself](results/cheaper-ticks-trials.patch) | the mean relay's cores | p99, ticks |
| --- | --- | --- |
| as it was | 0.1054 | 2.04 |
| a prefold for 5 parts, and not 3 | 0.1053 | 2.10 |
| a prefold only when pressed | 0.1053 | 2.10 |
| a last bundle of 6 parts, and not 4 | 0.1039 | 2.07 |
| every prefold takes two peers' proofs, and not three | 0.1021 | 2.02 |
| **a pressed relay's does** | **0.1023** | **2.02** |

A pressed relay now has as many inputs in a tick as one with time to spare. It still checks all four peers' proofs, and folds all four once a segment near it is late.
The mesh is a little slower until then:

| from 6 s; each cell is before; after | seed | p99 | the worst judged pair | late pairs: judged, and at short machines |
| --- | --- | --- | --- | --- |
| three builders of ten censor | 2 | 3.18; 3.23 | 4.99; 4.99 | none |
| | 3 | 3.01; 3.06 | 5.33; 5.16 | none |
| and a tenth of the relays prove nothing | 2 | 3.13; 3.18 | 5.96; 4.99 | 0 and 130; 0 and 110 |
| | 3 | 3.07; 3.09 | 6.03; 6.02 | none |
| | 4 | 3.05; 3.04 | 9.22; 9.57 | 34 and 0; 34 and 0 |

Before [the budget for bytes](a-budget-for-bytes.md), the first row's p99 was 3.12, and the last three had 3.12, 3.06 and 3.00. Their late pairs were 0 and 60, none, and 33 and 0. So the two changes together cost such heats 0.03 to 0.11 tick. We did not trace seed 4's late pairs.

On real processes, 24 relays and 2 builders shared five cores, once without this page's two changes and the budget, and once with them. Both runs passed with a p99 of 1.23, and the mean relay's prover took 0.086 and 0.078 core.

## One late beat: not kept

In the real run, 0.2% of all pairs were slow because a relay withheld a proof from its builder. One beat that waits 150 ms has all of a builder's feeds [pause](full-lines.md), and a stall of its loop looks just like that.
[The trial](results/one-late-beat.patch) lets one such beat pass.

| p99, ticks | as it is | any first late beat passes | only if none was late for 6 ticks |
| --- | --- | --- | --- |
| three builders stall for 150 to 350 ms, every 1 to 2.5 s | 2.42 | 2.29 | 2.29 |
| five stall once, twice over | 2.31 | | 2.29 |
| one builder's line falls to 150 Mbit/s: seeds 2; 3 | 2.93; 2.97 | 3.24; 3.23 | 3.24; 3.23 |

Robbed builders both stall and [have thin lines](a-robbed-builders-pairs.md), and a relay can't tell which. Only the builder can, and it tells only other builders, by `starved`. To tell its feeds too is the next thing to try.
A first form also applied at builders with few feeds, which have none to give up. Over 12 seeds of `builders-on-thin-uplinks` it had 347 violations for 56.

## A starved relay's refusals are no demand

Its client goes to another relay, which counted the item again. [That could keep an overload going.](second-tries.md#a-storm-of-retries) A relay that is merely at its prover's limit still counts what it refuses.

In a heat of 48 relays at the rating, 14 lose nine tenths of their time, and the load nearly doubles for 3 s. Refusals for `over_rating` fell from 16,272 to 13,108, and items that stayed refused from 201 to 107.
**The overload still outlasts its cause,** and the heat fails both ways. Wallets' retries after `over_rating` count too.

## Late answers: no change

Each one that the audit listed was a wallet's second try, and the slowest answers were all heard on 14 machines, of which the worst lost two thirds of its time. Relays answered `logged` in 9 ms on average, by their own clocks.
So the time goes in the wallet's process and its upload, before a relay has the request. Uploads and second tries were also a fifth of the slow pairs. A relay can only refuse less, which [moved the cost](second-tries.md#refusing-is-not-overdone) when it was tried.
