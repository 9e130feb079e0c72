# Bug 101: honest relays below the fair level refuse items while hostile ones flood (open)

**How it shows.** Four relays of 40 flood. Each honest one is offered half of an equal share of the rating, and the protocol promises every origin the max-min fair level, which is more than that share.
At a rating of 200 items/s honest relays still refuse 5.8 to 6.7% as `over_rating` (three seeds, simulated). At 1,000 they refuse none. The search's `traitors` seed 9003200, with 256 relays and a rating of 20,
refuses 68%, and 40% if its load is spread evenly.

**Why no check saw it.** What hostile relays inject counts towards an overload, and towards its 90%. So in an overload that they make, nothing bounded what honest relays refuse.

**Tests.** `scenarios/open/honest-relays-are-refused-in-a-flood.toml` is expected to fail. `scenarios/regressions/a-flood-spares-honest-relays.toml` is the same at 1,000 items/s, and must refuse at most 0.1%.

**Cause.** Not traced. The refusals are steady, and not only at the flood's start. A relay with one item in a tick or fewer may have no lease for a second, while the flooders leave no spare.

**Fix.** None has been tried. **Left to try:** let a relay that is below the level save up a few items of it.
