# Bug 125: a wiped builder did not fetch all that it must keep

**Found by** a tester of the operator's tools.

**How it showed.** With `--keep-batches 20`, a builder that was given an empty folder fetched only the last 130 s. It said 404 for batches of three minutes ago, where 790 s are promised whatever that setting is.
After all four had been wiped, one at a time, no builder had them, and a wiped relay could not tell its stories.

**Cause.** Pruning went by the setting and the stories' retention. The backfill, and what a builder vouches for, went by the setting alone.

**Fix.** All three use one bound. A builder wants every batch until a head shows that no story depends on those below it.

**Test.** `TestAWipedBuilderFetchesAllThatStoriesMayDependOn`, in `internal/world/engine/comet`, fails without it.

In the first case every builder now serves batch 1, and the wiped relay tells its stories.

**Cost.** With a small setting, a new builder fetches up to 790 s of batches where it fetched 130. It votes meanwhile, but says 503 for an item that it can't find.

**Attacked** by a tester who did not write it. On real processes with `--keep-batches 3`, a builder and a relay were wiped while the others pruned. Within 45 s the builder listed all that they did, and every story that was due was right. The first case was not played again.
