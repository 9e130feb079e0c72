# Bug 1941: bearers could be aimed at a few builders (closed)

**Found by** [an independent test of stripes](../reviews/review-of-stripes.md).

**How it showed.** Twelve builders of 40 ask every honest one to pass made-up stripes on to the same few. That works at any rating, since a bearer can't tell what it bears.
Simulated at 400 items a second, the wait's p99 went from 1.5 ticks to as much as 3.3, and the worst to 4.4. No promise broke at that load.

**Cause.** A bearer's allowance was for its whole line, so one link could have all of it. All bearers together could then send one builder ten times its downlink, ahead of their own exports, and more than it reads from a peer.

**Fix.** Each link has an equal part of the allowance. Under the same attacks the p99 is at most 2.0 in any second, and the worst 2.5. At 100,000 items a second with 12 withholding builders, the new limit held back 3 copies.

**Left.** Hostile builders can use up one link's part, for as long as their credit lasts. That builder then pulls large exports from their dealers.

**Tests.** `TestBearersCannotBeAimedAtOneBuilder`, and `scenarios/regressions/bearers-aimed-at-a-few-builders.toml`.
