# Bug 86: valid items are refused within the rating (open in part)

**Found by** the review at 2efa78f.

**How it showed.** In a shard that reaches no builder, beside lying builders, as many relays return, and when items averaged over 330 bytes.

## Large items: fixed

Of items of 512 bytes at nine tenths of the rating, 14% were refused, since the gate counted each for more than one.

**Fix.** The rating, demand and leases count items. Only what a node pays to carry an origin is still weighed, and an origin's credit there grows with the size of its items.

**Tests.** `TestTheLargestItemsAtTheRatingAreNoOverloadAndAreNotDeferred`, and `conformance/run large-items`.

**Cost.** The bounds on bytes are for the rated mean of 300. If all items have 512, the rating is 10.2 MB/s of bodies where the gate held it to 7.3, and a hostile origin's credit buys 55% more bytes. That is [bug 114](bug-114-large-items-cost-bytes.md).

## A shard with no builder: tried, and failed

It keeps its old part of the rating. In `scenarios/open/a-shard-with-no-builder.toml` a third is refused.

We let such a shard take all that a shard may. That scenario then passes. But with all builders paused and every shard overloaded, 262% of the rating was accepted, where it is within 125% today. It was not kept.

No rule inside the shard can pass both. Take 4 shards, and offer shard 0 two thirds of the rating. In one world it alone is cut off, and the rest are idle: it must accept all. In the other all builders are paused, and each shard is offered as much:
together they may accept 125%, so some shard must refuse over half. A relay links only to its own shard and to builders, so in both worlds that shard's relays hear just the same.

## Lying builders, and relays that return

Not mended. Each has a scenario in `scenarios/open`.

| scenario | refused |
| --- | --- |
| `two-builders-shut-a-relay-in-a-busy-shard` | 6.6%, and nothing without the liars |
| `refused-as-half-the-relays-return` | 1.2%. It passes since the outbox changed, probably by chance, and is among the regressions. |
| `seed-3011190-load-moves-between-small-shards`, which also fails without its faults | 7.1% |

Of the known seeds, `traitors` 9012788 also still refuses, beside a censoring builder.

**Attacked.** Someone who did not write the fix measured what the largest items cost, and added those three scenarios. They could not refute the argument about a shard with no builder, by reading. It holds only while shards meet in the builders alone.

**Left to try.** Links between shards while no builder answers, which would tell the two worlds apart. Terms that builders sign, so that peers can't invent them.

**Tried, and not kept: peers outvote two builders in a busy shard too.** `two-builders-shut-a-relay-in-a-busy-shard` then passes with three seeds, with 10 to 18 refusals in place of 265 to 299, simulated.
But hostile peers can then lift a relay's level in a real overload, against two honest builders, and `TestAFalseReportIsOutvoted` fails. The relay hears the same in both cases, unless builders sign their terms.
