# Bug 1061: a relay can refuse new items just as it turns ready (fixed)

**Found by** [the simulator's search](../fifth-search.md), in `members` 270129839. All figures are simulated.

**How it shows.** A restarted relay turns ready while one of the two builders is cut off. Its first two submissions are new items, and get `not_ready` after 1.4 s. That is 0.24% of the run's, and 0.1% is allowed. Nothing is lost, and a client may try again.

**Cause.** A relay is ready as soon as the mesh has caught up, but its stories hear of that at the next wake, up to a quarter of a tick later. A submission in between is taken for a possible resend (`Standing.Blank`),
and waits for a search, as in [bug 19](bug-19-expired-of-an-included-item.md). It goes on waiting after that wake, and no search ends while too few builders answer.

**Tried, and not kept.** `role.CaughtUp` told the stories at once, and the seed passed. But the same flag lets a relay say 404 of an item, and nobody has checked that this is true so soon. A false 404 is worse than a refusal.

**Fix.** A submission that waits is weighed again in each tick, so it goes on once the relay is no longer blank. That came with [asking finality one question](../one-question.md).

**Test.** `scenarios/regressions/seed-270129839-refused-as-a-relay-turns-ready.toml` fails without it.
