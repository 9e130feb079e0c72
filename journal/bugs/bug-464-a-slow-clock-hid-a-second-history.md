# Bug 464: a slow clock hid a second history from a new node (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md) of [bug 53](bug-53-former-builders.md)'s fix.

**Cause.** A new node stops if another history changed the builders before the node started. It judged that once on each link, by its own clock. With a slow clock the change seemed to come after its start.
So it went on following former builders' forgery, beside an honest peer, even after the clock was mended.

**Fix.** The node keeps the earliest such change, and judges it again in each tick for as long as it is new.

**A second fix.** A clock that stayed slow still hid the change. The node now also stops if the change is dated over a minute ahead of its clock. One that is too far ahead to be believed keeps it not ready.

**A wrong guess.** We thought that the node must then have heard no honest peer for 190 s, since an announcement and its change are 250 s apart. But a forgery can part from the truth after the announcement.
Only the change is then left to see, and a slow clock could put that in the node's first minute. No isolation was needed, so that was within the fault model.

**A third fix** reads no clock. The node also stops if, in the other history, so many builders have left that they and the hostile ones may be a quorum (`TestNoClockHidesFromANewNodeThatItsQuorumMayHaveLeft`). Any fewer can forge nothing.
To stop for every change would be simpler, but an honest reorg of one seat's change would then stop every node that is new.

**What is left** is the fault model's edge: a former quorum that lies, and keeps a node from every honest peer for its first 10 minutes.

**Test.** `TestANewNodeWithASlowClockThatHearsTwoHistoriesAsksForACheckpoint` failed without the fix.
