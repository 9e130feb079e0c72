# Bug 76: items are late as a cut heals under a delay (open)

**How it shows.** When a cut heals while every message takes 400 ms, items take up to 9 ticks, and short-lived ones can expire before they are covered. `scenarios/open/seed-5300571-late-after-a-cut.toml` shows it.

**Cause.** A new link and its first bodies take four round trips.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** send bodies with the hello, or keep links through a cut.
