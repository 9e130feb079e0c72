# Bug 96: a relay that had kept its disk said `lost` of included items

**Found by** people who tried to break the fixes of the first 89.

**How it showed.** In `stale-relay-first`, after every builder had lost its disk, restarted relays said `lost` 28 times, and 14 stories of included items never ended.

**Cause.** Since [bug 45](bug-45-final-before-witnessed.md) a story can be on the disk as included and not final. If a builder's search lacked the item, the relay took its batch for replaced. But the builder may have given the batch up
in a block that the relay has yet to hear of, or may lie. And a story that passed its expiry forgot its height, by which its tag is found.

**Fix.** A batch counts as replaced only if the relay has the notice of that height, that has no tag for the item, and it has heard of every block that was searched. A story remembers its height. In one more run nothing was called lost.

**Test.** `TestARelayThatHearsOfALossLateCallsNothingLostAndEndsItsStories`, which fails without the fix.

**Cost.** Such a story is a 503 until the relay has those notices.

**Stories that never ended.** Six of that run stayed `undecided`, and others did in `builders-old-and-empty`. A census leaves out every batch up to a lost one, and nothing else looked for an expired item. There were two ways to that:
a relay stopped before it had saved the story as included, and knew no height to look at; or it had a copy of an item that was in a batch which survived, below the lost one.
Now a relay goes through such stories every 20 ticks. It looks for each one's tag in the notices that it has, and has builders search for it.
`TestAStoryEndsThoughOnlyTheLogHadItsItemAndItsBatchIsLost` and `TestAStoryEndsByABatchThatSurvivesBelowALostOne` fail without that. It costs one search for 64 such stories in 20 ticks, while they are kept.

If the batch is gone for good and so are its tags, the story stays `undecided`. That is [bug 26](bug-26-a-final-batch-is-gone.md).

**Attacked** by reading, by someone who did not write it, and nothing broke. In one run of `builders-old-and-empty` every story ended, but batches now come back from their pieces there, so that shows little of this fix.
