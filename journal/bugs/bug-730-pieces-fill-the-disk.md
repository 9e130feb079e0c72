# Bug 730: pieces filled a small relay's disk, and `final` stopped for good (open)

**Found** by [an independent test of the fixes to storage](../reviews/review-of-storage.md), on real processes.

**How it showed.** Four relays on disks of 130 MB carried 90% of the default rating. In under 150 s their disks were full, and they refused items with `disk_failing`. No further batch became final, even with no load. The binary of 594437d passed.

**Cause.** The fix of [bug 602](bug-602-pieces-last-a-minute.md) sized the room for pieces without regard to the disk. And a relay deleted old pieces only after it had written a new one.

**Tried.** Pieces leave 64 MiB of the disk free, each dealer has an equal share of the rest, and a relay makes room before it writes. That passed on real processes, with disks of 130 and 170 MB. It is not merged yet.

**Test.** None yet. The tests come with the fix.
