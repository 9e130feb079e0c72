# Bug 575: a restarted relay needs a quorum for `replicated` (open)

**Found** by [the outside check](../reviews/review-from-outside-of-order.md), in `chained-with-after`. Two builders of four were away for 4.5 s. The other two had each item within 0.7 s, and yet the requests ended `unconfirmed`.
Those were 12 of the run's 16 such answers. At e9d4227, on busier cores, they were 28 of 48. Every item is carried.

**Cause.** A relay in a shard has only its own shard's tags. After a start, it can't tell whether an earlier batch has a new item, unless the item expires later than all that those batches included.
So it has the builders search, which takes a quorum, and `replicated` waits for the search. That lasts 130 s at most. Over a third of the builders should be enough.

**Test.** In `restarted-beside-half-the-builders`, on real processes, the restarted relay said `unconfirmed` to 17 requests of 17, and the others to 0 of 52.
Three earlier forms of that script showed nothing. One had one mesh, and two had no long-lived item before the restart.

**The mark.** `chained-with-after` may have 30 such answers, which is about all that its clients ask while it has no quorum. They used to count against the 5% of [bug 240](bug-240-too-many-unconfirmed.md), which its other answers still must keep.

**Left to try.** Vouchers make an item safe whether or not a batch has it, so the answer need not wait. But the story in that answer [must not deny an inclusion](bug-19-expired-of-an-included-item.md).
