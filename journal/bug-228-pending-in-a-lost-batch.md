# Bug 228: a relay on an old disk called a final item `covered`, once its batch and tags were lost

**Found by** a tester of the core.

**How it showed.** A relay told an item as final, and went back to a copy of its folder in which that was pending. The batch and its notice were deleted everywhere. It said `covered`, also to a resend: 3 runs of 3.

**Cause.** A denial cleared an inherited story, though it says nothing of lost batches. See [bug 227](bug-227-denied-before-word-of-a-loss.md).

It is still open. It lasts until the item's expiry, from which the story is `undecided`. A wiped relay that gets the item's segment back from its peers inherits such a story too.

**Test.** `TestARelayOnAnOldDiskCallsNoItemOfALostBatchPending` shows it, and is expected to fail.

**What was tried.** Two fixes marked each inherited story whose expiry the builders' tags don't reach back to. Each ended the wrong answer on real processes.

- The first told it as `undecided`. But of an item that was once told as pending, that word means that its expiry has passed.
- The second said 503. But so did a relay after a plain restart, of items that it took after the lost batch and that [bug 18](bug-18-a-lost-batch-bars-other-items.md) holds back. `TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp` wants `covered` of those, and failed, so the fix was undone.

**Not tried.** Saying 503 only of items that the relay took before the lost batch's date. A denial doesn't tell that date.
