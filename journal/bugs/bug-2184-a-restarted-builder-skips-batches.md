# Bug 2184: a restarted builder's stream skips final batches, with no gap (open)

**Found by** an independent test, on real processes.

**How it shows.** Half of the relays were stopped for 140 s. When they returned, the restarted builder's subscribers got no event for 13 to 15 heights, one of which had a `replicated` item.

**Cause.** `curtain.decided` starts just below the first height that it hears of, and a start replays only 130 s of batches.

**Left to try.** Start at the height that is witnessed when the stream first serves. Announce the stored heights above it as they become final, or send a gap.

**Test.** `TestARestartedBuildersStreamSkipsNoBatchThatBecomesFinal`.
