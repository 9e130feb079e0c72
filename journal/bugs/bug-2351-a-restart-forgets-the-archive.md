# Bug 2351: after a restart, `roster submit` removes the only builder that keeps every batch (open)

**Found by** an independent test, on real processes.

**How it shows.** The builder that keeps all is down. Another restarts, and `roster submit` there removes the first without `--batches-lost`. The old batches are then only in the leaver's folder.

**Cause.** `outkeptBy` is in memory only, and `checkHeir` reads "never heard" as "keeps no more". It is the rest of bug 2282.

**Fix.** None was tried. Listing every unheard builder in `outkept_by` is small, but then removing any builder that has been down since the asked one started needs `--batches-lost`, even where all keep the same. Storing the last answers avoids that, and needs a new record. There was no time to test either.

**Test.** `TestABuilderStillKnowsWhoKeepsMoreAfterARestart`, which is expected to fail.
