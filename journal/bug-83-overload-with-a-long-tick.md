# Bug 83: with a long tick, an overload is accepted at about 70% of the rating (open)

**How it shows.** With a tick of 2 s or more, an overload is accepted at about 70% of the rating, where 90% is promised. `scenarios/open/an-overload-with-a-long-tick.toml` shows it.

**Cause.** Not traced again since it was found.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** scale the gate's times with the tick.
