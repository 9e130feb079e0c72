# Bug 101: honest relays below the fair level refused items while hostile ones flooded

**Found by** developers, while they mended the first 89.

**How it showed.** Four relays of 40 flood. Each honest one is offered half of an equal share of the rating, and the protocol promises every origin the max-min fair level, which is more than that share.
At a rating of 200 items/s honest relays still refused 5.8 to 6.7% as `over_rating` (three seeds, simulated). The search's `traitors` seed 9003200, with 256 relays and a rating of 20, refused 45% with its load spread evenly.

**Why no check saw it.** What hostile relays inject counts towards an overload, and towards its 90%. So in an overload that they make, nothing bounded what honest relays refuse.

**Cause.** The flood uses up the spare, so a gate's depth is two items, and under a level nothing waited. Any third item in a bunch was refused, however far below the level the relay was.
And whenever a level began, every relay within two items of it gave up what it had saved. At a small rating that is all of them.

**Fix.** At a relay that has lately been offered less than the level, an item waits if its credit will come within two ticks. Such a relay keeps its savings if the level is over two equal shares, since the overload is then a few others'.
No lease grows, so the budget's sums stand.

**Tests.** `scenarios/regressions/honest-relays-are-refused-in-a-flood.toml`, which failed before. It now refuses nothing on all three seeds, and nor does the even 9003200.
As drawn, that seed still refuses 48%, where it was 68%: its busiest relays are offered many times the level.

**Cost.** Those items are acknowledged up to two ticks later.

**What failed.** With a wait of one tick, 0.2% were still refused on one seed. With no bound but the 1.25 s, the p99 of acknowledgements in shards went to 1.2 s.

**Attacked.** Someone who did not write it ran that scenario on three new seeds, and at a rating of 60, and nothing that is judged was refused. Then they began the flood after 12 s, so that its onset is judged.
At 200 items/s three seeds refused one item in all, which is within the bound. At 20 items/s they refused 0.7 to 2.9%: `scenarios/regressions/a-flood-at-a-small-rating.toml`.

**Second cause.** What the flooders spent of their savings became the network's debt, so the level fell to an equal share: a quarter of an item in a tick.
The first fix knew a bystander by a level of over two shares. So every honest relay gave up its savings whenever a level began, and its next item had no credit within any wait.

**Second fix.** Below a rating of 100 items/s, a relay keeps its savings under a level if it is offered no more than its equal share and chance, and the demand is within the rating but for a busy tenth of the origins (`Gate.quietInAFlood`).
Seeds 1 to 6 of that scenario refused 0.6 to 4%, and seeds 1 to 8 now refuse nothing, simulated.

**Cost.** Such relays may spend their spare during the flood. It is not topped up while the level lasts.
