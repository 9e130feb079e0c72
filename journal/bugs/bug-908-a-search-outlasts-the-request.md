# Bug 908: a restarted relay's search can outlast the request

**Found by** the outside check, in `chained-with-after`, after the fix of [bug 575](bug-575-a-restarted-relay-needs-a-quorum.md). It costs only time.

**How it shows.** On real processes, on cores that were over 90% busy, three runs had 6, 5 and 13 `unconfirmed` in 350 to 380 requests. Two or three in each were at a restarted relay with no quorum.
The script has no mark for them, and passes within the share that [bug 240](bug-240-too-many-unconfirmed.md) has in any scenario.

**Cause.** For 130 s after its start, a relay in a shard says `replicated` only once builders have searched for the item. In this script every relay restarts.
For the last run, relays printed their vouchers and searches. Every request that ran out of time had a story that was still `undecided`. Around the nine that we read, segments had their vouchers in time.

A relay sends one search a tick, so a request has three or four tries. In churn they fail in these ways:

- The answer is empty, or has one builder's denial. After a failure the turn goes to relays, which answer with nothing if they are passing on another inquiry.
- The search goes to a peer that is paused.

**Fix.** Once a client has waited a tick for its search, the relay also sends a sift, as a busy relay does. A sift has a line of its own on each link, goes to the peer that has gone longest without failing, and clears an item on the same denials.

**Cost.** At most one more inquiry in a tick, from a relay whose search has failed or is late. Sifts come out of the builders' fixed budget for fates.

**Test.** `TestAFewEmptyAnswersToSearchesCostARestartedRelayNoReplicated` fails without it.
One further run of `chained-with-after` broke no promise, but its cores were only a third busy.
