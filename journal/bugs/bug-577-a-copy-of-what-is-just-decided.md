# Bug 577: a copy of an item that is just decided can end `unconfirmed` (closed)

**Found** once by [the outside check](../reviews/review-from-outside-of-order.md), in `chained-with-after`, on real processes. Nothing had failed for 18 s, and the checker had not stalled.

**How it shows.** One relay told an item as `replicated`. A client sent the same bytes to a second relay 0.2 s after the item's batch was decided. The batch was final 1 s later, and the request ended `unconfirmed` 0.9 s after that.

**Cause.** The second relay had restarted in a shard, so [it has each item searched for](bug-575-a-restarted-relay-needs-a-quorum.md). The search found the item in a batch that was not witnessed. That neither ended the story nor cleared it, so the client waited though the vouchers had come.

**Fix.** A commit of a batch dated after the relay's start shows that no earlier life told the item as included. That ends the wait, and the story stays `undecided` until the batch is witnessed.

**Cost.** None that we know of.

**Test.** `TestACopyOfAnItemWhoseBatchIsNotYetWitnessedIsReplicated`.
