# Bug 535: at full size a logged item can be overtaken with no fault (open)

**Found by** the audit, in healthy runs of `sharded` [on real machines](../full-size-fourth-time.md). It costs no item, and the order that `replicated` promises held in every run.

**How it shows.** A relay logs an item, and half a second later another. The second is in one batch, and the first in the next, though the proposer had both.
Four runs of under half a minute had 10 to 108 such items.

**The likely cause,** by reading; we traced no item. A segment links only to earlier ones that were replicated, so these two have no link. A proposal's proofs may not reach the first, when the mesh lags and the builder's aggregate lacks it.
The proposer then holds the second back only while it is young. Once a block owes it, it goes ahead (`leftOut`).

**Why it stays.** To hold the second back too would make more items a block late. The cure is for a proposal to reach all that it owes.

**Test** of that path alone: `TestAnOwedSegmentDoesNotPassOneThatIsOutOfReach`, in `builder`.
