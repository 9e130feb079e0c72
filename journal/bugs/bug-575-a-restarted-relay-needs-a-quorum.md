# Bug 575: a restarted relay needs a quorum for `replicated` (closed)

**Found** by [the outside check](../reviews/review-from-outside-of-order.md), in `chained-with-after`. Two builders of four were away for 4.5 s. The other two had each item within 0.7 s, and yet the requests ended `unconfirmed`.
Those were 12 of the run's 16 such answers. At e9d4227, on busier cores, they were 28 of 48. Every item is carried.

**Cause.** A relay in a shard has only its own shard's tags. After a start, it can't tell whether an earlier batch has a new item, unless the item expires later than all that those batches included.
So it has the builders search, which takes a quorum, and `replicated` waits for the search. That lasts 130 s at most. Over a third of the builders should be enough.

**Test.** In `restarted-beside-half-the-builders`, on real processes, the restarted relay said `unconfirmed` to 17 requests of 17, and the others to 0 of 52.
Three earlier forms of that script showed nothing. One had one mesh, and two had no long-lived item before the restart.

**The deeper cause.** A third's denials were meant to end the wait, and did on the stage. But a real builder that reaches no quorum can't rule out a higher batch, and so made no denial at all.

**Fix.** Such a builder now makes a *tentative* denial, if it has every batch that it knows of. Those count only towards the third that ends the wait. The story stays `undecided`, and `replicated` takes the same vouchers as before.

**Not chosen.** To wait for no search at all is simpler. But a wiped relay would then answer `undecided` to a resend of an item that it had told as included, which widens [bug 19](bug-19-expired-of-an-included-item.md).

**Cost.** A flag in a denial's height, under another MAC. An older relay ignores such a denial, so the protocol's version stays. Builders now gather denials in a halt too. If the relay and over a third of the builders have all forgotten a batch, a resend of its item can get `undecided` and `replicated`, where it got `unconfirmed`. Both are true.

**Tests.** `TestARestartedRelayNeedsNoQuorumForReplicatedAndCallsNoIncludedItemPending`, and the script above. Both scripts have lost their marks.

The script went from 19 `unconfirmed` of 19 to 0 of 24. Two runs of `chained-with-after`, on cores too busy for a verdict, each still had two at a restarted relay with no quorum. Such answers are [bug 908](bug-908-a-search-outlasts-the-request.md).
