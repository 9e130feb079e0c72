# Bug 98: a crowded bucket kept a story from ending

**Found by** people who tried to break the fixes of the first 89.

**How it showed.** Anybody could have 1,229 items included whose IDs began with the same 12 bits as another's, and which expired with it. If that one's segment was not settled before its expiry, its story stayed `undecided` until it was forgotten.

**Cause.** A verdict opened a whole bucket of the census, and left out any of over 48 KiB.

**Fix.** A census is sorted by ID, and cut into leaves by count. Each names the range of IDs that it speaks for, so one leaf of at most 1,345 bytes answers for any item, and a verdict leaves none out.

**Test.** `TestAVerdictSpeaksOfAnItemHoweverManyIDsAreNearIt`. Its first form failed before.

**Cost.** A builder sorts each census as it drafts a block, which was not timed. The census root is another.

**Attacked.** Someone who did not write it read it for gaps between the ranges, and for a leaf that could pass for an inner node, and ran the test. Nothing was found.
