# Bug 2260: a halt fills a relay's disk, and it stays full (open)

**Found by** an independent test, on real processes.

**How it shows.** A relay with 150 MB took 4,000 items a second through a halt of 80 s. All were final 15 s after the halt, and it kept 128 MB of their segments. It came back after 768 s in one run, and not within 1,100 s in another.
Since the fix of [bug 2121](bug-2121-replicated-behind-full-blocks.md), relays refuse items earlier in a halt. The same run then kept 65 MB, and passed once. A smaller disk or a higher load is still exposed.

**Cause.** A file of segments stays until a checkpoint has succeeded, and that must first write every new ending. `Log.forfeit` deletes no segments, and pieces take what it frees.

**Left to try.** Let `forfeit` delete the segments that the failed checkpoint no longer names. Refuse items while the free space is under a checkpoint's need.

**Test.** `TestADiskThatIsFullOfSettledSegmentsTakesACheckpointAgain`, on the store alone. A test of whole nodes on 8 MB was dropped, since that disk filled with no halt too.
