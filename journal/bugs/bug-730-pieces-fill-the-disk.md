# Bug 730: pieces filled a small relay's disk, and `final` stopped for good (closed)

**Found** by [an independent test of the fixes to storage](../reviews/review-of-storage.md), on real processes.

**How it showed.** Four relays on disks of 130 MB carried 90% of the default rating. In under 150 s their disks were full, and they refused items with `disk_failing`. No further batch became final, even with no load. The binary of 594437d passed.

**Cause.** The fix of [bug 602](bug-602-pieces-last-a-minute.md) sized the room for pieces without regard to the disk. And a relay deleted old pieces only after it had written a new one.

**Fix.** Pieces leave 64 MiB of the disk free. Each dealer has an equal share of the rest, so a hostile one crowds no other out. A relay makes room before it writes, and warns when a piece goes early.
It never keeps less than 594437d did, so it still needs the disk that that release needed.

**Tests.** `TestPiecesLeaveASmallDiskRoomForTheLogAndForOtherDealers` and `TestAFullDiskTakesANewPieceInPlaceOfTheOldest` failed without the fix. On real processes, with disks of 130 and 170 MB, no relay now says `disk_failing`, and `final` goes on.

**Cost.** One `statfs` for each piece. A disk that can't hold eight minutes of pieces keeps fewer. Refusing new pieces instead would stop `final` until an operator came.
