# Bug 2201: with no chain, a busy relay is slow to restart (open)

**Found by** an independent test, on real processes.

**How it shows.** At 3,000 to 8,000 items a second it was ready after 11.6 to 19.2 s, and with a chain after 1.4 s. Its logged items wait meanwhile, so those with a short life expire.

**Cause.** With no chain the checkpoint keeps 120 s of segments. `Tracker.Reconcile` reads each of their ended stories from a table, on the loop.

**Left to try.** Look those items up before the loop starts, with one pass over each table.

**Test.** `TestWithNoChainABusyRelayIsReadyWithinTenSecondsOfARestart`, with a seventh of the stories and reads that take seven times as long.
