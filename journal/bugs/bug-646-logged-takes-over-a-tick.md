# Bug 646: the p99 of `logged` is over a tick (open)

**Found by** an independent inventory of the bugs, in 14 seeds of the simulator's search. It has not been shown on real processes.

**How it shows.** In `harsh` 82001060, simulated, the p99 from a send to `logged` is 711 ms, and may be 500.

**Cause.** It is not traced. An item may wait 1.25 s in the lobby for room, which alone would allow this. No fix has been tried.

**Test.** `scenarios/open/seed-82001060-logged-is-slow-in-an-overload.toml` is expected to fail.
