# Bug 55: a builder in doubt waits for every other (open)

**How it shows.** A builder whose disk is old or empty waits for every other before it votes, so the chain can stand still with under a third down. `scenarios/restored-builders.toml`, on real processes, shows it.

**Cause.** Only builders hold votes, so one that has forgotten its own must hear from all who could have seen them. [restored-builders.md](restored-builders.md) argues that the wait is right as the design stands.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** saving votes at relays.
