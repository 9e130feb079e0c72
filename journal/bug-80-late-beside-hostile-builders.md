# Bug 80: items are a tick late beside hostile builders (open)

**How it shows.** Beside hostile builders, items can be about a tick late at honest ones, most of all when messages are slow. `scenarios/open/late-beside-censoring-builders.toml` shows it.

**Cause.** Backfill has no time for a second try.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** ask two builders at once.
