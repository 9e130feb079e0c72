# Bug 1060: a builder that had just started dropped relays' pulls for their secrets (closed)

**Found by** [the simulator's search](../fifth-search.md), in `basic` 270111695. All figures are simulated.

**How it showed.** Every node restarted. A relay had its builder's vouchers from 5.1 s, but no secret to check them by until 7.2 s. Its requests ended `unconfirmed`, and two stories said `replicated` late.

**Cause.** A builder derives its keys at its first tick, and ignored any SecretPull that came sooner. A pull between a relay and its own builder is sent once on a link, and so is each copy that the builder passes on.
So the relay got its secret only when one of its tries by way of a peer came through.

**Fix.** The builder keeps such pulls, and answers them once it has its keys.

**Cost.** The pulls of about one tick stay in memory. Each link's rate of pulls is bounded as before.

**Tests.** `TestABuilderAnswersAPullThatCameBeforeItHadDerivedItsKeys` and `scenarios/regressions/seed-270111695-a-pull-before-the-keys.toml`. Both failed before.
