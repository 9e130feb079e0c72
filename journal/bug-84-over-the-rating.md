# Bug 84: over 125% of a small rating is accepted (open)

**How it shows.** Over 125% of the rating can be accepted: up to 244% of a rating of 10 items/s. `an-overload-at-a-small-rating.toml` in `scenarios/open` shows it.

**Cause.** The spare is at least 300 items, and a gate needs a verdict before it closes: see [asking.md](asking.md).

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** an exact count at small ratings, which passed 31 such seeds in [a trial](credit.md).
