# Bug 166: pieces that a full disk had refused were never dealt again

**Found by** a tester who attacked [bug 133](bug-133-pieces-never-dealt-again.md)'s fix.

**How it showed.** One relay of three had a full disk for 170 s. 45 s after it had room, the only builder and one other relay lost their disks. 65 final batches of 110 were gone, and 67 in a second run. With that relay down for as long instead, none was.

**Cause.** A round of mending began only with a new stream, and a relay whose disk is full keeps its stream. What it had missed was dealt again only at one batch a block, and not once it was 130 s old.

**Fix.** A round also begins when a relay takes a piece after it has refused some.

**Test.** `TestARelayWhoseDiskWasFullGetsThePiecesThatItRefused` fails without it. In the first case, on real processes, no batch is now lost. Only its writer has attacked the fix.

**Cost.** Such a round, as in bug 133, each time that a relay's disk recovers.

**Attacked** by a tester who did not write it. On real processes a relay's disk was full for 140 s, with a restart of the builder, and again for 20 s after 4 s of room; no batch was lost when the builder and another relay then lost their disks. But a write that is refused during a round of mending, between two blocks, ends that relay's mending for good: 12 and 14 final batches were then lost in two runs, and none in the control (bug 171).
