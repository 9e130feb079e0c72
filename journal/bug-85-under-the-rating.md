# Bug 85: under 90% is accepted, or refusals outlast an overload (open)

**How it shows.** With delays or crashes in an overload, as little as 84% of the rating is accepted, or refusals go on for more than 6 ticks after it. `scenarios/open/too-little-accepted-after-a-delay.toml` shows the first.

**Cause.** News of the load comes late when there are faults.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** mend each cause; none has been shown to be impossible.
