# Bug 2181: a follower is ready while it catches up, or after a pause (open)

**Found by** an independent test, on real processes.

**How it shows.** A new follower on a line of 8 Mbit/s was ready, and called an item pending that had been final for 9.8 s. After 3 of 139 pauses that landed while a follower took in a frame, it said 404 of a final batch.

**Cause.** When the tip reaches what was due, `hearsay.note` grants a full grace, however far behind the tip is by then. And `hear` looks for a pause only around `stream.Next`, so an old frame can count as fresh.

**Left to try.** Count the grace from when the source told of the first batch that the follower lacks. Give `note` the time at which the frame was read.

**Test.** `TestAFollowerThatCatchesUpSlowlyDeniesNoFinalBatch`. The pause has no test.
