# Bug 464: a slow clock hid a second history from a new node (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md) of [bug 53](bug-53-former-builders.md)'s fix.

**Cause.** A new node stops if another history changed the builders before the node started. It judged that once on each link, by its own clock. With a slow clock the change seemed to come after its start.
So it went on following former builders' forgery, beside an honest peer, even after the clock was mended.

**Fix.** The node keeps the earliest such change, and judges it again in each tick for as long as it is new.

**A second fix.** A clock that stayed slow still hid the change. The node now also stops if the change is dated over a minute ahead of its clock. One that is too far ahead to be believed keeps it not ready.

**What is left.** Every change that the node is shown may fall, by its slow clock, between its start and a minute ahead. An announcement and its change are 250 s apart, so with the exit queue the node must have heard no honest peer for 190 s. A checkpoint prevents that.

**Test.** `TestANewNodeWithASlowClockThatHearsTwoHistoriesAsksForACheckpoint` failed without the fix.
