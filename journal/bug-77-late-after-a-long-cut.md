# Bug 77: a long cut's backlog, and a long tick's return, are late (open)

**How it shows.** After a cut of 100 s at a high load, the backlog reaches the other side up to 1.5 s late; and with a tick of 3 s, a relay can take over 10 s to return. `a-backlog-is-late-after-a-long-cut.toml` and `a-long-tick-returns-late.toml` in `scenarios/open` show them.

**Cause.** Not traced.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** trace both.
