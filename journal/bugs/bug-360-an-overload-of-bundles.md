# Bug 360: too little is accepted in an overload of bundles (open)

**Found** by [the outside check of bundles](../reviews/review-from-outside-of-bundles.md). On real processes, `bundles-over-the-rating` with seed 125700 accepted 73% of the rating in its worst 10 s, where promise 5 owes 90%.
The cores were busy and two nodes restarted, so that alone was no verdict. The simulator shows it with no fault.

Each run below offers 2.5 times the rating for 32 s, with Zipf 1 over the relays, the `free` prover and seed 1. In those with bundles, 98% of the items come in them.

| rating | relays | items in a bundle | accepted in all, as a share of the rating | the audit's example of a 10 s window |
| --- | --- | --- | --- | --- |
| 200 | 6 | no bundles | 114% | passes |
| 200 | 6 | 2 to 100 | 93% | 89.2% |
| 1,000 | 16 | 2 to 100 | 110% | passes |
| 1,000 | 16 | 2 to 500 | 84% | 85.4% |
| 4,000 | 32 | 2 to 1,000 | 78% | 72.9%. Also, 2.3% of the requests for `replicated` end `unconfirmed` |

The last row passes since [ledgers believe bundles](../the-ceiling.md), and the fourth does not. Every refusal is explicit, and nothing accepted is lost. The cause was not sought. Larger ratings were not tried.

The changes to credit and the ceiling up to 4dd05ace closed most of the gap. The last row now passes, and the fourth misses with 89.6%.
The second now accepts 125.5% in one window, as [bug 84](bug-84-over-the-rating.md) describes. On real processes the script accepted 82%, in a window with busy cores.

Seed 1 of the fourth row came to pass by chance when the outbox changed, and is now among the regressions. Of seeds 1 to 6, five failed before that change and four after it, with 82 to 90%.

It failed once more, with 84.5%, though no node had changed. The model of lost packets (6bc531cf) had numbered its random stream before two others, so each seed drew other acknowledgements for its bundles, and other items to follow.
The streams have their numbers back, and `TestEachKindOfDrawKeepsItsNumber` holds them. That mends nothing here: before that model, at eaeae2d6, seeds 2 to 6 all failed, with 85 to just under 90%.

**Test.** `scenarios/open/an-overload-of-bundles-seed-2.toml` is expected to fail.

**Tried, and failed.** In an overload a gate took a bundle once it had credit for half, and owed the rest. Simulated, seed 2 went from 82.4% to 89.0%. Seed 3 went from 87.7% to 88.6%, with 126% in another window. It is not kept.

**Not marked.** At 77616a83 the script had one window of 89%, in which under 125% of the rating was offered. The checker has another name for that miss, which the script's mark does not cover, so the script can fail by chance.
