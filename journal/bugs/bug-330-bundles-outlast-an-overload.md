# Bug 330: refusals outlast an overload of bundles (open)

Budgets tell an overload from chance as if items came one by one. Bundles move a tick's demand far more, so a bunch of them passes for the next crest. Until the calm, builders also lend too little for a large bundle.

Each simulated run offers 80% of the rating, then 200% for 25 s, and then 80% again.

| rating | relays | bundles | after the overload |
| --- | --- | --- | --- |
| 500 | 64 | half of the items, 2 to 50 | passes |
| 4,000 | 64 | half, 2 to 1,000 | 1.1% refused in the next 10 s |
| 2,000 | 8 | all, of 100 | six bundles get `over_rating` |
| 2,000 | 8 | all, of 1,000 | six too, and 60% of the whole run is refused |

Every refusal is explicit, and nothing is lost. A cure needs ledgers to know the sizes of [bundles](../bundles.md), which segments don't declare.

**Test.** `scenarios/open/bundles-outlast-an-overload.toml`, the third row, is expected to fail.

**Tried, and failed.** A budget took the size of chance from how much each origin's demand varies from row to row. Simulated, seed 1 then has no late refusal, but accepts over 125% in one window, since it also sees a real overload later. It is not kept.
