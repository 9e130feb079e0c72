# Bug 535: a logged item can be overtaken with no fault (partly fixed)

**Found by** the audit, in healthy runs of `sharded` [on real machines](../full-size-fourth-time.md). It costs no item, and the order that `replicated` promises held in every run.

**How it shows.** A relay logs an item, and half a second later another. The second is in one batch, and the first in the next, though the proposer had both.
Four runs of under half a minute had 10 to 108 such items. The simulator shows the same with 32 builders and a slower prover, in `a-slow-prover-among-many-builders`: 42 items.

**Cause.** A segment links only to earlier ones that were replicated, so these two have no link. A proposal's proofs may not reach the first, when the mesh lags and the builder's aggregate lacks it.
The proposer held the second back only while it was under six ticks old (`leftOut`). But an item is owed within two blocks, not within one.

**Fix.** The second now waits unless the last block may have owed it too, or one of its items would expire before the next. In that scenario no item overtakes, and as many miss their two blocks as before. With seed 2, two still overtake, and with seed 3 none.
The runs on real machines were not repeated, and none of their items was traced.

**Cost.** Such an item is one block later than it was. If that block is full, the item has no second chance within the promise.

**Still open.** Inclusion comes before order, so a logged item is still overtaken in these cases:

| case | why |
| --- | --- |
| Two proposals in a row don't reach it, which is [bug 701](bug-701-out-of-reach-twice.md), or the later item is about to expire. | The later item can't wait. |
| The proposer has the later segment, ripe, and lacks the earlier one altogether. | It can't tell a missing segment from an idle tick. |
| The relay has restarted, and its new segment reaches the proposer before those of its checkpoint. Only read. | The same. A link would tie the new item to a segment that one disk can lose: see [order](../order.md). |

**Left to try.** A segment could name its predecessor as a hint, which binds no voter, and for which an honest proposer waits one block. That changes the segment's format. It would mend the last two rows whenever promise 3 holds.

**Tests.** That scenario fails with one more violation than its mark if the fix is undone. `TestAnOwedSegmentDoesNotPassOneThatIsOutOfReach`, in `builder`, is the first row, and is expected to fail.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The first row is a true conflict between two promises. For the other two, no fix has been ruled out or tried: the hint costs a format, and at most one block.

## An attempt: the hint

It needs no new format, since a link whose time has passed binds no voter. A relay gave each segment such a link to its last live one. A proposer held the segment back for it, unless the segment was overdue, or its origin had an item that could not wait.
On the stage, a segment whose predecessor was missing then waited until it was overdue.

With the audit made to count every overtaking, faults included, simulated `crashes-chain` had 154 with hints and 154 without. `slowed` and `expiring` had none either way. **It was not kept.**
The likely cause, which was not traced: a segment that a fault keeps from the proposer is later than the next one may wait. Whenever it is, inclusion within two blocks and order can't both hold.
