# Bug 1290: a relay told an item as included, and later as accepted (closed)

**Found by** [an independent test](../reviews/review-of-one-question.md), on real processes.

**How it showed.** Four relays in two shards got 8,000 questions a second about items that nobody had sent. A relay told another shard's item as `included` and final. About 25 s later, with no restart, it answered a copy with `accepted`.
That happened 3 times in one run and once in another. The same load against 5d0383a8 did not show it.

**Cause.** Since relays [ask one question](../one-question.md), an item that a client asks about begins no story. The relay tells it from its memory of 16,384 to 32,768 final fates. Any client can flush that memory in a few seconds, since `never` is final too.

**Fix.** Before a relay tells such a fate as a story, it keeps the fate until a witnessed batch has closed the item's expiry. No copy can come after that. The relay keeps 65,536 of these fates, in 6 MB, and says 503 of further live items of other relays.
That is about 600 such stories a second, if each item lives for 110 s. `/v1/fates` has no such limit.

**Not chosen.** A story for each item, as before, stays for 13 minutes and is written to the disk. Keeping `never` apart would not do, since questions about included items flush the memory too.

**Not covered.** A relay that has told only the item's fate, by `/v1/fates`, can still answer a later copy with `accepted`. 5d0383a8 does the same, and it is [bug 882](bug-882-a-copy-is-pending-through-a-halt.md).

**Tests.** `TestNoFloodOfFatesTakesBackTheEndingOfAnothersItem` fails without the fix. `TestARelayTellsNoMoreEndingsOfOthersLiveItemsThanItCanKeep` has the limit.
