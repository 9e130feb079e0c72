# Bug 1503: a follower gave up old batches that an upstream had (closed)

**What happened.** One upstream said 404 for an old batch while the other was down. The follower took the batch and all below it for pruned, and did not ask again when the other came back.
It said `pruned` of their items, and never a wrong ending. It was found by reading, and shown in virtual time.

**The fix.** It asks again every 10 s until every upstream has said 404. `/syncz` passes meanwhile. `TestAFollowerAsksAgainForOldBatchesOnceAnUpstreamIsBack` guards it.
