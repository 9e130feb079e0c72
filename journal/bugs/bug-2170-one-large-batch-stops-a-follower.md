# Bug 2170: one large batch stopped a follower on a slow line (closed)

**Found by** an independent test, on real processes.

**How it showed.** A batch of 6.2 MB needed 12 s of a line. The follower gave each try 9 s, and began again from the first byte.

**Cause.** A request had a deadline for all of its answer. So had a frame of the stream, and the list of the pool.

**Fix.** Each now ends when its bytes fall behind 16 KB/s by its old patience (`wait.Watch`). The list of the pool still ends after 130 s, when all in it has expired. An upstream that is only slow is listened to, and the next is asked as well, at doubling intervals. So none can hold a follower by sending just enough.

**Cost.** With several upstreams and a thin line, a large batch may be fetched from more than one at once. A transfer whose connection breaks still begins again, since the API serves no ranges.

**Test.** `TestATransferEndsOnlyWhenItsBytesStopAndNoSlowUpstreamHoldsItUp` and `TestAFrameOfTheStreamTakesAsLongAsItsBytesKeepComing`.
