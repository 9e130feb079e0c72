# Bug 464: a slow clock hid a second history from a new node (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md) of [bug 53](bug-53-former-builders.md)'s fix.

**Cause.** A new node stops if another history changed the builders before the node started. It judged that once on each link, by its own clock. With a slow clock the change seemed to come after its start.
So it went on following former builders' forgery, beside an honest peer, even after the clock was mended.

**Fix.** The node keeps the earliest such change, and judges it again in each tick for as long as it is new.

**What is left.** The clock may stay slower than the age of that change for all ten minutes, and former builders' peers may confirm it. The node then takes the change for one that was replaced in its own life. A checkpoint prevents that.

**Test.** `TestANewNodeWithASlowClockThatHearsTwoHistoriesAsksForACheckpoint` failed without the fix.
