# Bug 84: over 125% of a small rating is accepted (open in part)

**Found by** the review at 2efa78f.

**How it shows.** Over twice a rating of 10 items/s is accepted, and 135% of one of 200. Three scenarios in `scenarios/open` show it, two with no fault.

**Causes.**
1. The three rows that may show an overload hold too few items, and a shut gate makes no segment to tell of its demand. So the level comes and goes, and each time it goes the gates have a spare of 150 items.
2. Over a slow link an origin's news comes in bunches. Between them it was taken for dead, and the others took its credit. A relay also doubted its own refusals.
3. The spare is at least 300 items, and each gate holds two. A burst that is judged, as when relays return or a hostile trickle has used up the first 5 s, can't be repaid above 90%. This is not mended.

**Fix, in part.** For the second, the silence of a busy origin whose news has been over four ticks late is believed four ticks later.
`TestAnOriginWhoseNewsComesLateAndInBunchesIsNotTakenForDead` failed before. Of 77 seeds of the search that were known to miss promise 5 or refuse within the rating, 71 failed before this and the changes for bug 101, and 59 do. Of those, 52 were over 125%, and 45 are.

**Tried, and taken out: a level that lingers.** At small ratings a level also rested on two older rows, and items waited for those two ticks before they were refused. That took the 59 to 44.
But nothing in it kept refusals from outlasting the overload. Each plain form had late refusals, or refused at rated load. Its conditions were added until our trials passed, and it was limited to ratings under 38 items/s because `seed-9375-late-refusals` failed at 40.
That is fitting to seeds. On 60 new runs with no fault, at 10 to 40 items/s, it took those over 125% only from 16 to 12.

**Tried, and failed: an exact count.** In one mesh under 100 items/s, a relay that had a builder borrowed for every item, and an item waited for up to 0.9 s.
Each builder lent from a bucket with an equal part of 115% of the rating, and a depth that keeps any 10 s within 125%.

| simulated runs | as it is | with the count |
| --- | --- | --- |
| 41 known seeds with such a rating: those that fail | 34 | 14 |
| the 60 new runs: over 125% | 16 | 0 |
| the same: refusing within the rating | 0 | 16, by up to 7% |

It refuses a healthy network's rated load, which is the worse bug, so it was not kept. All but two of those 16 had a rating of 10.

**Attacked.** Someone who did not write them took out the lingering level, and built the count. They also had a tenth of the origins send late bunches on purpose, to one ledger whose other origins followed its level.
That took what was accepted from 115% to 93%, and never under 90%. It also kept the level for about twice as long after each bunch. No network was run with that attack.

**Left to try.** The count, used only while the last 10 s are near 125%, with one bucket that the builders share and that no hostile builder or feed can drain.

**Seed 3049862 is an expected failure again.** It had passed by luck, and stood among the regressions. A change of timing, [vouchers by digest](../voucher-routes.md), took it to 128.8%.
A reviewer who wrote none of the code played the same file with seeds 1 to 12, in the simulator: 9 fail at dc2b026, by up to 153.5%, and 10 fail now, by up to 153.5%. So the second cause is not mended for a delay of 2 s.
The audit is right: a delay raises no allowance. The file moved to `scenarios/open` with its seed, load and limits unchanged, so **a pass became an expected failure.**

**Tried, and failed: one quota for bugs 83, 84, 85, 330 and 360.** Each gate also had a bucket with its part of 112% of the rating, and of a depth that keeps 10 s within 125%.
The parts went by the demand declared in rows 3 to 16 ticks old, so they add up to one wherever relays have heard the same. Each run is simulated, once.

| scenario | with the quota |
| --- | --- |
| `an-overload-outruns-a-long-tick` (bug 83) | passes |
| `bundles-outlast-an-overload` (330) | no late refusal, but too many `unconfirmed` |
| `an-overload-at-a-small-rating`, `an-overload-hides-in-a-small-rating` | within 125%, but under 90%, and refusals outlast the overload |
| `seed-3049862-too-much-accepted-in-a-delay` | still over 125% |
| `too-little-accepted-after-a-delay` (85), `an-overload-of-bundles-seed-2` (360) | still under 90% |
| `jump`, which passes without it | refusals outlast the overload |

Parts that are old enough to be agreed are too old to follow the load. It was not kept.
