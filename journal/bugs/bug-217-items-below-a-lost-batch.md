# Bug 217: one lost batch kept a wiped relay from telling of its items in earlier ones

**Found by** a tester of the core.

**How it showed.** One batch was lost everywhere, and a relay was wiped. It told of its items above that batch and in it, but said 503 of all below, which builders still served: 3 runs of 3, and for as long as it was watched.

**Cause.** A builder gives evidence only from its unbroken run of batches, and went by the notices' tags only for items that it had not found. One that it found below the run had neither.

**Fix.** It gives evidence for such an item too, if the notices lead down to its batch by their hashes and have its tag. It never denies it. That costs nothing.
Where a notice in between is gone as well, or there are over 1,024, the answer is still 503, as in [bug 44](bug-44-replaced-batch.md).

**Test.** `TestASearchShowsAnItemBelowALostBatch` fails without it.

**The first fix went by the tags alone.** A tester read that the story then has no expiry, though builders have the item's bytes. The test fails on that fix too.

**Attacked** by a tester who did not write it. On real processes one or two batches were lost everywhere, and a relay was wiped or put on an old disk, at times with two builders wiped too. In six trials with the notices kept, it told every item below and between the lost batches with the right height and expiry. With the notices gone as well it said 503 of those, as stated, but gave two wrong answers about the lost batches' own items, which were reported as new bugs.
