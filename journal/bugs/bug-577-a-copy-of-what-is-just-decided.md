# Bug 577: a copy of an item that is just decided can end `unconfirmed` (open)

**Found** once by [the outside check](../reviews/review-from-outside-of-order.md), in `chained-with-after`, on real processes. Nothing had failed for 18 s, and the checker had not stalled.

**How it shows.** One relay told an item as `replicated`. A client sent the same bytes to a second relay 0.2 s after the item's batch was decided. The batch was final 1 s later, and the request ended `unconfirmed` 0.9 s after that.

**Cause.** Not traced in the code. The second relay had restarted in a shard, so [it has each item searched for](bug-575-a-restarted-relay-needs-a-quorum.md). A search probably can't settle an item before its batch is final.

**The mark.** It comes by chance, and no certain test shows it. That script may have two such answers outside repair. Promise 23 allows none in so few requests.
