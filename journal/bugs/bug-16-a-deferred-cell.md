# Bug 16: a deferred cell was never asked of another builder

**Found by** the review at 2efa78f.

**How it showed.** Builders deferred part of a backlog, and its relays then lost their disks. One builder had it all and said so, but 1,106 pairs were never covered.

**Cause.** Only a feed's offer ended a deferral. Backfill didn't count a deferred cell as lacking, and an export's copy was passed over.

**Fix.** Both go by what is live or dropped alone. Credit still says when the cell is asked for, and whether it is carried.

**Tests.** `TestADeferredCellIsAskedForOnceItsOriginNoLongerWaits`, `TestAnExportEndsADeferral`, and `scenarios/regressions/a-deferred-cell-is-never-asked-for.toml`.

**Cost.** A segment that is still beyond its credit may be sent between builders more than once.

**Attacked.** Someone who did not write it ran the scenario with two shards, and with a builder that restarts just after the disks are lost. Both passed.
