# Bug 602: in a small network, pieces lasted 76 s and not eight minutes (closed)

**Found** by an independent test of the builders, on real processes.

**How it showed.** Four relays and four builders carried 90% of their rating for 100 s, and then every builder lost its disk. Twelve to fourteen final batches were gone for good.

**Cause.** A relay had a fixed 64 MiB for all its dealers. That is eight minutes only with about 100 relays for each builder, and only for items of 300 bytes. Pieces that go in parts had room for two of the largest batches.

**Fix.** Each dealer's room is computed from the promise: ten minutes of its pieces, at the rating, in the largest items, with every block as early as it may be. Parts have as much again.
So that a quiet network doesn't fill that room, a piece that is ten minutes old goes once the old 64 MiB are full. Its age counts only while pieces come, by a block interval at most for each, so no halt or restart makes it old.

**A suspicion that this settles.** A builder deals new pieces after one pass of rebuilding, even if the pass failed. Beside a full store, that pushed the oldest batch out at once.
Now a piece that was eight minutes old when the builders lost their disks outlasts two more minutes of blocks, and passes are at most a minute apart. Waiting for the rebuilding without a limit was not tried, since one silent builder could then hold up `final`.
This follows from the test of the room, which has a halt in it. A failing pass was not played.

**The same mistake elsewhere.** A relay remembered each piece's seal, and so kept saying that it had a piece whose file had been damaged. It now reads a file again when it has changed.

**Tests.** `TestASmallNetworkKeepsPiecesForEightMinutesAtItsRating`, `TestPiecesThatGoInPartsLastAsLong` and `TestAPieceThatIsDamagedLaterLosesItsSeal` failed without the fix. On real processes the first case now loses no batch.
Four tests of hostile dealers took the room to be 64 MiB. They now set it to that, and `TestAtFullSizeAHostileDealerGetsLittleRoom` bounds the room itself. The outside check allows ten minutes of the run's own batches beyond the 64 MiB.

**Cost.** Disk, by arithmetic. At full size a relay has about 80 MB of pieces at the rating, and at most 140. With four relays, four builders and the default rating it has about 100 MB when idle and 450 at the rating.
Four relays that carry 20,000 items a second need about 7 GB each.
