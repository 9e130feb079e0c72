# Bug 2162: wiped builders took young batches for pruned (closed)

**Found by** an independent test, in a long random run of real processes.

**How it showed.** After two outages every builder lost its disk. Batches that had been final for seven minutes were 404, though relays had their pieces.

**Cause.** Retention went by when a batch's expiries were closed. The end of a far run closes them at once, as of before the first outage. Only the builders' disks knew better.

**Fix.** Three guesses are gone.

- A batch is old only if its date is too (`Head.Outlives`), at builders and followers.
- A date does not say when a batch became final. If too few builders remember that, a builder rebuilds whatever relays still have pieces of (`reclaim`).
- A follower fails `/syncz` while an upstream that may have older batches is silent.

**Cost.** After every disk is lost, builders may rebuild more than they are set to keep, and keep that for 11 minutes. After clocks have fallen back, batches are kept up to twice as long.

**Runs.** The case and its control each passed on real processes. Before the fix, the control once waited in vain for `/syncz`, on overloaded cores.

**Test.** `TestAYoungBatchIsWantedThoughItsExpiriesWereClosedAtOnce`, `TestWipedBuildersRebuildWhateverRelaysStillHavePiecesOf` and `TestAFollowerMissesOldBatchesWhileAnUpstreamThatMayHaveThemIsSilent`.
