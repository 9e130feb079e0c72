# Bug 1060: a builder that had just started drops relays' pulls for their secrets (open)

**Found by** [the simulator's search](../fifth-search.md), in `basic` 270111695. All figures are simulated.

**How it showed.** Every node restarted. A relay had its builder's vouchers from 5.1 s, but no secret to check them by until 7.2 s. Its requests ended `unconfirmed`, and two stories said `replicated` late.

**Cause.** A builder derives its keys at its first tick, and ignores any SecretPull that comes sooner. A pull between a relay and its own builder is sent once on a link, and so is each copy that the builder passes on.
So the relay got its secret only when one of its tries by way of a peer came through.

**A fix was built, and is not in this release.** `Exchange.answer` kept such pulls, and `Wake` answered them once the keys were derived. The seed then passed, as did `.ci/run simulated regressions open_bugs`.
The packages' other tests and the linters were not run with it.

**Test.** It has no expected failure yet. `tidewater search --family basic --seed 270111695 --count 1` shows it.
