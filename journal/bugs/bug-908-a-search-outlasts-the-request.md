# Bug 908: a restarted relay's search can outlast the request (open)

**Found by** the outside check, in `chained-with-after`, after the fix of [bug 575](bug-575-a-restarted-relay-needs-a-quorum.md). It costs only time.

**How it shows.** On real processes, on cores that were over 90% busy, three runs had 6, 5 and 13 `unconfirmed` in 350 to 380 requests. Two or three in each were at a restarted relay with no quorum.
The script has no mark for them, and passes within the share that [bug 240](bug-240-too-many-unconfirmed.md) has in any scenario.

**Cause.** For 130 s after its start, a relay in a shard says `replicated` only once builders have searched for the item. In this script every relay restarts.
For the last run, relays printed their vouchers and searches. Every request that ran out of time had a story that was still `undecided`. Around the nine that we read, segments had their vouchers in time.

A relay sends one search a tick, so a request has three or four tries. In churn they fail in these ways:

- The answer is empty, or has one builder's denial. After a failure the turn goes to relays, which answer with nothing if they are passing on another inquiry.
- The search goes to a peer that is paused.

**Test.** `TestAFewEmptyAnswersToSearchesCostARestartedRelayNoReplicated` is expected to fail. Six simulated seeds with like faults and ample cores showed none, so busy cores probably make it worse.

**No fix was built.** A relay could ask another peer as soon as an answer is of no use. Every search goes to every builder, so that needs a bound for when a third of the relays restart at once.
