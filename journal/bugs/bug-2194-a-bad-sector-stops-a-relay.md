# Bug 2194: a bad sector stops a relay, and a stalled disk leaves requests unanswered (open)

**Found by** an independent test, on real processes.

**How it shows.** One page of a table of ended stories took 7 s to fail. Five questions stopped the relay for 70 s, and in two runs of three, acknowledged items expired. While all reads stalled for 15 s, resends, questions and some new bundles got no answer, and each held a thread. A relay has such tables from about 80 items a second.

**Cause.** `Log.ReadAhead` throws an error away, so `Log.Ending` reads the page again, on the loop. `ReadAhead` also takes no context.

**Left to try.** Keep the error in the `lookup`, so that the loop never reads. Give `ReadAhead` the request's context and a small pool of readers.

**Test.** `TestABadSectorUnderAnOldStoryHoldsUpNoNewItem` and `TestARelayWhoseReadsStallAnswersInTime`. They show the stops, and not the expiry.
