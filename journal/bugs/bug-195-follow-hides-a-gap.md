# Bug 195: `Follow` from the oldest event could hide a gap

**Found by** a tester of the clients, by reading. Another showed it on real processes, in 2 runs of 2.

**How it showed.** A reader follows from `oldest`, and loses its connection before the first event. The builder then restarts, or its events age out. The reader goes on with no `Gap`.

**Cause.** It asked for `oldest` again, which names no place. Also, from now, it took a cursor whose line had been cut short, and which the builder then refused for ever.

**Fix.** It resumes from the last cursor that came in a whole frame, be that an event or the greeting. It costs nothing.

**Test.** `TestFollowResumesFromTheLastWholeFrameThoughItHasHadNoEvent` fails without it, in both ways.

**Attacked** by a tester who did not write it. The first case, run once, now gave the gap. Eight readers followed through a proxy that cut 262 connections at random bytes, across a builder's restart; none skipped or repeated an event, and each was told of one gap.
