# Bug 2180: followers that name each other stay ready while cut off (open)

**Found by** an independent test, on real processes.

**How it shows.** For as long as the cut lasted, both passed `/readyz`, and said `unseen` and 404 of a final item. Each tier of followers also adds about 0.7 s to how stale a ready one can be.

**Cause.** `hearsay.behind` takes any frame for proof that its source is current. A follower sends heartbeats while it is ready, and is ready while it gets them.

**Left to try.** Put in each heartbeat the age of the builder's own knowledge, to which each follower adds. Be ready only while that age is small.

**Test.** `TestFollowersThatNameEachOtherAreNotReadyWhileCutOff`.
