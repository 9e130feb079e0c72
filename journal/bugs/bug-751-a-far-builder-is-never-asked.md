# Bug 751: no builder asked one that was over 1.2 s away

**Found by** an independent test of the core, on real processes.

**How it showed.** A relay reached only one builder, whose lines to the others took 1.1 s each way. All 40 of its `logged` items expired, each after 22 blocks or more.

**Cause.** Backfill asked only live builders, and one whose round trip is over 2.4 ticks is not live. Its own proposals came too late for their rounds.

**Fix.** A builder that lags is asked for old cells that no live builder is about to bring, with its round trip added to the patience. Such builders are asked one at a time, since the lag may be a full line. They keep no live builder from being asked.

**Tests.** `TestAnItemThatOnlyAFarBuilderHasReachesTheOthers` and `TestBuildersThatLagAreAskedLastAndOneAtATime`. On real processes, the first case now loses none of 40.

**Cost.** A builder that lags makes patches, which it was spared before. Such items wait 8 ticks before they are asked for.
