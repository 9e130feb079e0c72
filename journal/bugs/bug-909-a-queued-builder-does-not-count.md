# Bug 909: a builder in the exit queue counts for no item's third (fixed)

**Found by** the outside check, on real processes. Each of three runs of `exit-queue-in-churn` had two to four stories that were "not told as replicated", at one relay, at about 60 s. It costs only time.

**How it shows.** The relay was cut off for 7 s with two builders of four. Both had its item within 0.3 s, and the request failed all the same. One of them was in the exit queue, but could not leave for another 200 s, and the item had 11 s to live.
The guarantees ask for a quorum only if builders could leave before the item expires. The script passes within the share that [bug 241](bug-241-old-items-are-told-as-replicated-late.md) has in any scenario.

**Cause.** `Collector.Enough` left out every seat in the queue, whatever its date.

**Fix.** A queued builder counts for a segment that expires by its `Roster.ExitAt`. A later amendment can move that date back, but only to 250 s after its own block. It could announce any other seat for the same date, and the relay's lease already allows for that.

**Cost.** None.

**Tests.** `TestABuilderInTheExitQueueCountsForAnItemThatExpiresBeforeItLeaves`. `TestABuilderThatMayLeaveBeforeAnItemExpiresCountsOnlyTowardsAQuorum` replaces the test of the old rule, with an item that outlives the seat. The case on real processes was not played again.
