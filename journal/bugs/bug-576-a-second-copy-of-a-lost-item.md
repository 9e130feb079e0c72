# Bug 576: a second copy of a lost batch's item stays undecided (open)

**Found** in the script `one-witness-wiped`, after the fix of bug 469. Every builder loses its disk, and 13 batches are given up, which is beyond the fault model.

**How it shows.** Some items of those batches were also sent to a second relay. That relay says `undecided` before their expiry, and no later batch has them. The record had five such items.
The first relay told three as included. It never answered for the other two, but every builder had them 4 s before the last lost batch.

**Cause.** Builders leave out an item whose tag is in a lost batch, so as not to repeat it. The second relay used to say `included` by that tag, and no longer does, since a tag can be forged.

**The mark.** The judges of promises 11 and 32 still count these as broken. They name them apart only if the item is in a batch that was given up, or every builder had it before one that was given up unread.
A doubt that began within 130 s of the relay's start counts as bug 19, unless no builder serves the item's batch at the end.
Three scripts may have such misses, each up to a cap: `one-witness-wiped`, `only-tags-are-left` and `every-copy-of-a-batch-is-lost`. `test_marks.py` shows that a long doubt of any other item still fails the last two.

**Why no answer can be better.** Take two worlds. In one, the lost batch had this item. In the other, it had another item with the same tag, which anybody can bring about ([bug 469](bug-469-a-tag-matched-across-two.md)).
The second relay and every builder hold the same bytes in both. `included` is false in the second, and `expired` in the first. `covered` promises a batch that neither will have. So `undecided` or a 503 is all that is left. Fates don't help, since builders are in the same doubt.

Only the first relay's memory differs, and it may be hostile. It could prove its word with the item's path under the head, but it never has that. Fetching one for every item would cost a commit and a leaf for each relay and batch.
The second relay could also look for its items in others' segments as they are settled. But in this script it is cut off while that happens. Neither was built.

**An item's only relay can be in the same doubt,** since [a notice alone ends no story](bug-905-final-though-never-dealt.md#a-notice-alone-ends-no-story). If every copy is lost in the second or so before relays hear that a batch is final, its stories stay open.
`builders-disks` plays that, and has no mark for it: see [the review](../reviews/review-of-marks-and-second-fixes.md#builders-disks).

**Seen on real processes.** A relay takes a copy of a lost batch's item just after its start, and says `undecided` to the end. Each such answer after 12 ticks, and before the expiry, is a miss.
`only-tags-are-left` had 3, 3 and 1 in three runs of eight. `every-copy-of-a-batch-is-lost` had 14 and 7 in two runs of five. The caps, 10 and 30, are from those runs.
With the clients' habits set to `resends`, each of three runs showed it.
