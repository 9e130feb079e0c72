# Bug 647: refusals within the rating after a cut (open)

**Found by** an independent inventory of the bugs, in six seeds of the simulator's `wide` family. It has not been shown on real processes.

**How it shows.** Each seed has one cut among 287 to 482 relays. In `wide` 96000003, simulated, 20 of 964 items get `over_rating` at 90% of the rating. That is 22% of the items that the bound counts, which are those after the run's first 10 s.

**Cause.** It is not traced. The other side's backlog may pass for new demand when the cut heals. No fix has been tried.

**Test.** `scenarios/open/seed-96000003-refused-after-a-cut.toml` is expected to fail.
