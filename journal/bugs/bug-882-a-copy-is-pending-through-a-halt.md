# Bug 882: a copy of an included item is pending until its own segment is settled (open in part)

**Found by** an independent test of the fixes to stories, on real processes.

**How it showed.** An item was final through one relay, and then sent to another. That relay said `accepted`, and then `covered`. This lasts a few seconds, or for the whole of a halt: 4 halts of 4. The story then ends at the right height. 2a9c06a does the same.

**Cause.** A relay looks for a new item only in the batches from before its start. It learns of any other inclusion from the notice that settles the copy's segment.

**The first fix.**

- A relay looks for each new item among the tags of its witnessed notices. A match is `undecided` until a search brings the evidence, in about a tick. A Bloom filter for each notice spares it reading 20 MB for each submission.
- It has no tags of other shards, and a notice may come after the copy. So once a witnessed batch is 6 ticks overdue, it has a builder look for each pending item, and again whenever the item's wait has doubled.
  That builder asks no other, since evidence needs no quorum. So a halt costs each builder only its own feeds' searches.

**Cost.** Two bytes for each tag that a relay keeps: 5 MB at the rating in one mesh. Each item takes a hash for each recent notice, off the relay's loop. A halt at full size was not played.

**Tests.** `TestACopyOfAnIncludedItemIsNeverPendingInItsShard` and `TestACopyFromAnotherShardIsNotPendingThroughAHalt` fail without it.

The outside check allows that `undecided` only if another submission came first and the batch was final. Each of its judges has two forgeries for that.
The timetables give builders a tick to say so, ask for no finality around a fault, and under `--safety` go only by the batch's date.

On real processes, three relays were each sent a copy as a halt began. Before the fix all said `covered` for the 8 s that we asked. With one shard none now does, and with two shards the last said `included` after 6 s.

**The second fix.** We had thought that the answer `replicated` could do no better, since every builder would look up every item. But its ledger has them in memory, so [a voucher now says which items are repeats](../one-question.md).
The answer waits for such an item's fate, or for evidence if no quorum answers, and is then the final story. `TestTheDefaultAnswerToACopyFromAnotherShardIsItsEnding` fails without that, and `TestACopyFromAnotherShardIsAnsweredWithItsEnding` has whole nodes.
The look in a halt is now only for items that builders checked before the last batch.

**What is left.** A relay that lacks the item's tag answers `logged` with a pending story, and tells that until the vouchers come. `TestACopyFromAnotherShardIsNotPendingThroughAHalt` expects this.
No answer `logged` can do better. It is owed within a tick, in a cut too, and such a relay holds the same bytes whether the item is new or included. It would have to call every new item `undecided`.

The answer `replicated` can still be pending if the builders that vouch lack the batch, if their vouchers are over 8 ticks late, or if neither a fate nor evidence comes in the client's time. An item that two relays have at once is also pending at one, for up to a block, after the other has told it as final.
