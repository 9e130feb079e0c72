# Bug 1240: a leave that was voted down cost every proposer its turn (fixed)

**Found by** [an independent test](../reviews/review-of-budgets-and-leaves.md) of the fix of [bug 1131](bug-1131-a-queued-leave-takes-batches-away.md), on real engines in virtual time.

**How it showed.** Two builders of seven are down, one lacks a batch that is slow to come, and another asks to leave. Four heights in a row then lost 2, 3, 3 and 4 turns of builders that were up, and took 17 to 42 s where 10 were due.
With 40 builders, 26 honest proposers could lose their turns at each height, by arithmetic. That is twice a minority's turns, and past the budget for them.

**Cause.** The fix allowed for a third of the builders that lack batches. But with a minority down or hostile, one such builder is enough to vote the leave down. Every other builder proposed it again, so only that one builder's turn could succeed.

**Fix.** A builder that has seen a valid proposal with a builder's leave keeps all holders' leaves out of its own proposals at that height. A quorum's request is not held back.

**Cost.** Each height still loses one round until the leave passes, and that round is beyond [the longest halt](../../docs/guarantees.md#the-longest-halt). A leave whose round fails for another reason waits for the next height.

**Test.** `TestALeaveThatIsVotedDownCostsAHeightOneRound` failed before. It also checks that the leave passes once the batch has come.
