# Bug 2183: a follower says `pruned` of a batch that is a minute old (open)

**Found by** an independent test, on real processes.

**How it shows.** A builder refused one batch while it mended the file. The follower became ready, and said `pruned` of items that had not even expired.

**Cause.** The search for old batches counts any refusal as an answer, so it ends with the hole still open, and asks again only after 10 s.

**Left to try.** Go on filling while any upstream's last word on a batch was 503, unless a head names that batch as lost.

**Test.** `TestAFollowerCallsNoBatchPrunedThatItWasRefusedOnce`.
