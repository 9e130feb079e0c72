# Bug 646: the p99 of `logged` is over a tick (open)

**Found by** an independent inventory of the bugs, in 14 seeds of the simulator's search. It has not been shown on real processes.

**How it shows.** In `harsh` 82001060, simulated, the p99 from a send to `logged` is 711 ms, and may be 500.

**Cause.** Under a level, an item waits for up to two ticks for credit. That is the fix of [bug 101](bug-101-honest-relays-in-a-flood.md).

**Tried, and not kept.** A request for `logged` waited only 0.7 tick under a level. The scenario then passes, with 130 refusals in place of 127.
But `a-flood-at-a-small-rating` refuses 7 honest items in place of 4, simulated. A refusal within the rating is worse than an answer after 0.7 s.

**Test.** `scenarios/open/seed-82001060-logged-is-slow-in-an-overload.toml` is expected to fail.
