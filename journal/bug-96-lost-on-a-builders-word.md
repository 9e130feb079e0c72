# Bug 96: a relay that had kept its disk said `lost` of included items

**How it showed.** In `stale-relay-first`, after every builder had lost its disk, restarted relays said `lost` 28 times, and 14 stories of included items never ended.

**Cause.** Since [bug 45](bug-45-final-before-witnessed.md) a story can be on the disk as included and not final. If a builder's search lacked the item, the relay took its batch for replaced. But the builder may have given the batch up
in a block that the relay has yet to hear of, or may lie. And a story that passed its expiry forgot its height, by which its tag is found.

**Fix.** A batch counts as replaced only if the relay has the notice of that height, that has no tag for the item, and it has heard of every block that was searched. A story remembers its height. In one more run nothing was called lost.

**Test.** `TestARelayThatHearsOfALossLateCallsNothingLostAndEndsItsStories`, which fails without the fix.

**Cost.** Such a story is a 503 until the relay has those notices.

**Open.** Six stories of that run stayed `undecided`. One way to that is a relay that stops before it has saved the story as included, and whose item expires before it hears of the lost batch: it knows no height to look at.
`TestAStoryEndsThoughOnlyTheLogHadItsItemAndItsBatchIsLost` shows it, and is expected to fail.
