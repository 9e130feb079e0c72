# Bug 84: over 125% of a small rating is accepted (open in part)

**How it shows.** Up to 246% of a rating of 10 items/s is accepted, and 135% of one of 200. Two scenarios in `scenarios/open` show it, one with no fault.

**Causes.**
1. The three rows that may show an overload hold too few items, and a shut gate makes no segment to tell of its demand. So the level came and went, and each time it went the gates had a spare of 150 items.
2. Over a slow link an origin's news comes in bunches. Between them it was taken for dead, and the others took its credit. A relay also doubted its own refusals.
3. The spare is at least 300 items, and each gate holds two. A burst that is judged, as when relays return or a hostile trickle has used up the first 5 s, can't be repaid above 90%. This is not mended.

**Fix, in part.** For the first, in one mesh under 38 items/s a level also rests on two older rows, and items then wait for those two ticks before they are refused (`credit/linger.go`).
A shut gate remembers its demand for longer, and repays a debt down to 90% and no further. For the second, the silence of a busy origin whose news has been over four ticks late is believed four ticks later.

| simulated runs that fail | before | after |
| --- | --- | --- |
| 90 seeds of the search that were known to miss promise 5 or refuse within the rating | 84 | 56 |
| of those, over 125% | 58 | 38 |
| 98 fresh runs with no fault, at 10 to 40 items/s and up to ten times that, on 2 to 32 relays | 30 | 19 |

No known seed that passed now fails, and the fresh ones fail only on the 125%.

**Tests.** `scenarios/regressions/an-overload-hides-in-a-small-rating.toml` and `TestAnOriginWhoseNewsComesLateAndInBunchesIsNotTakenForDead`. Both failed before.

**Cost.** At those ratings an answer in an overload can take 1.25 s, and an item that waited so long may be `unconfirmed`.

**What failed.** Every bolder form of the first fix refuses after the overload instead. The counts are of 109 runs like the fresh ones, 38 of which failed before, and of 49 overloads of 7 s at 10 items/s, none of which did.

- Without the condition that judged rows are in debt, 12 were over 125%. But 4 of the 49 had late refusals: items that had waited were `unconfirmed`.
- Without the end at half the crest either, demand that shut gates had remembered kept the level for 7 s after a tenfold overload.
- Starting a level on a small debt refused at rated load. At 40 items/s chance kept a level going (`seed-9375-late-refusals`), so it is used only where three rows can't show 150%.
- At all ratings, and with a sixth of the spare for a relay that returns, it mended 3 more known seeds and took one from over 125% to under 90%.

**Left to try.** An exact count at small ratings, which passed 31 such seeds in [a trial](credit.md). It was not built here: builders would have to share it, and no hostile builder or feed may be able to drain it.
