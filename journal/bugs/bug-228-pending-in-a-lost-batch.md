# Bug 228: a relay on an old disk called a final item `covered`, once its batch and tags were lost

**Found by** a tester of the core.

**How it showed.** A relay told an item as final, and went back to a copy of its folder in which that was pending. The batch and its notice were deleted everywhere. It said `covered`, also to a resend: 3 runs of 3.

**Cause.** A denial cleared an inherited story, though it says nothing of lost batches. See [bug 227](bug-227-denied-before-word-of-a-loss.md).

**Fix.** If the builders' tags don't reach back to the item's expiry, the relay says 503 for as long as the story would be pending, as builders do. It carries the item as before. From the expiry on the story is `undecided`.

**Test.** `TestARelayOnAnOldDiskCallsNoItemOfALostBatchPending` fails without the fix, whether or not the relay has heard of the loss. On real processes the tester's case gave only 503.

**Cost.** After a loss of tags, a relay that has restarted says 503 of the pending items that [bug 18](bug-18-a-lost-batch-bars-other-items.md) holds back, even on its own disk, which it can't tell from an old one. That lasts 130 s at most.

**The first fix said `undecided`.** But of an item that was once told as pending, that word means that its expiry has passed.

That cost failed an older test, which wanted `covered` of such an item, so the fix was undone for a while. But that answer is a guess, and the test [was replaced](../reviews/changed-tests-of-the-later-corrections.md#a-barred-item-after-a-restart-bug-228).

**Attacked** by a tester who did not write it. The first case gave only 503, in one run. A relay on an old disk was polled and sent its items again, through a restart and past their expiry, with one builder, with four, and with two shards and two lost batches: it never called one pending, lost or expired, in one run each. With the tags kept it told them all as included.
