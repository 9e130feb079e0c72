# Bug 909: a builder in the exit queue counts for no item's third (open)

**Found by** the outside check, on real processes. Each of three runs of `exit-queue-in-churn` had two to four stories that were "not told as replicated", at one relay, at about 60 s. It costs only time.

**How it shows.** The relay was cut off for 7 s with two builders of four. Both had its item within 0.3 s, and the request failed all the same. One of them was in the exit queue, but could not leave for another 200 s, and the item had 11 s to live.
The guarantees ask for a quorum only if builders could leave before the item expires. The script passes within the share that [bug 241](bug-241-old-items-are-told-as-replicated-late.md) has in any scenario.

**Cause.** `Collector.Enough` leaves out every seat in the queue, whatever its date.

**Test.** `TestABuilderInTheExitQueueCountsForAnItemThatExpiresBeforeItLeaves` is expected to fail.

**No fix was built.** To compare `Roster.ExitAt` with the expiry is not enough: a later amendment moves that date back if the announcing block was dated ahead (`exitsAfter`). A wrong rule here would make `replicated` false.
`TestABuilderInTheExitQueueCountsOnlyTowardsAQuorum` holds today's rule, and would change with a fix.
