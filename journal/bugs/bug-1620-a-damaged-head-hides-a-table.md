# Bug 1620: one flipped bit hid a whole table of ended stories (closed)

**What happened.** A relay finds an [ended story](../ended-stories.md) through the head of its table. With one bit of a head flipped, it reported the damage and took the table for empty, though all 65,536 stories were intact.
Builders told the included items again. But on real processes, 85 questions about items that the relay had told as `expired` got a 404.

**The fix.** A start reads the intact buckets of such a table into the log's copy of its journal, so the next table has their stories. The same run then told each one as before. `TestAFlippedBitInATableHidesNoStory` guards it.

**What stays.** A table that is gone at a start, or is overwritten whole, is reported as damage, and its expired items get a 404. [Promise 2](../../docs/guarantees.md#2-accepted-means-durable) allows that for any deleted file.
