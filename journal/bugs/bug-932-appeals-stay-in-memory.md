# Bug 932: hostile relays' appeals stayed in a builder's memory with no common bound (closed)

**Found by** [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning.

**How it showed.** In virtual time, 50 relays of 500 each made an appeal of 3 MiB, and the builder held all 150 MiB. At full size that is 1.2 GB. It was not played on real processes.

**Cause.** The 128 MiB bound only the calls. An appeal then stays whole until its orphans are merged, and only each giver's were bounded.

**Fix.** Each relay has a share, and a hostile tenth's shares come to 128 MiB. All the relays that have more share 64 MiB. A builder takes no appeal beyond that, and its relay appeals again.

**Cost.** Under this attack, at full size, an appeal of over 328 KiB must compete for the common room. Liars could [already end such a call](bug-118-builders-that-decline.md).

**Test.** `TestAHostileTenthsAppealsNeitherFillABuilderNorKeepOutAUsualOne` failed before.
