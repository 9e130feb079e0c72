# Bug 133: pieces that a relay lacked were never dealt again

**Found by** a tester of the core. One relay of three was down for 20 s, and the builders were restarted meanwhile. A minute after its return, the builders and one other relay lost their disks. Ten final batches were gone, though two relays of three had never lost a byte.

**Cause.** A deal is content with half of a group, and who had missed it was only in the builder's memory. Nor did a relay that lost its disk get its pieces back.

**Fix.** The builder goes by what relays have. Whenever it opens a new stream to one, it goes down its batches, cuts each again, and asks its group for their seals. A relay with none, or another, is sent its piece.
The relay files that as if it had come in its turn, so an old piece pushes out only older ones, and the round ends where it has no room. This runs beside the dealing, and `final` doesn't wait for it.

**Tests.** `TestARelayGetsThePiecesThatItMissedThoughItsBuilderHasRestarted` fails without it. `TestRelaysThatWereAwayOrWipedGetTheirPiecesFromALaterLife` and `TestAnOldPiecePushesOutOnlyOlderOnes` are for its parts. The fixture `piecesGone` tells a withdrawal from the new kind of frame.
In the tester's run on real processes, all 44 batches now come back.

**Cost.** Each start of a builder, or return of one of its relays, has it read and cut all that the relays have room for, on a fifth of a core at most. By arithmetic that is about a minute at the rating, with one more batch in memory, and 64 MB for a relay that was wiped. It was not run at full size, and the simulator doesn't count it.
A hostile relay can keep those rounds going, or slow each batch of one by 5 s. Until a round has reached a batch, that has only the pieces that it had.

**Attacked** by a tester who did not write it. On real processes, a relay that was down for 170 s had every piece 45 s after its return, and no batch was lost with the disks of the builder and another relay. One whose disk was full for as long did not: [bug 166](bug-166-pieces-that-a-full-disk-refused.md). The first case was not played again.
