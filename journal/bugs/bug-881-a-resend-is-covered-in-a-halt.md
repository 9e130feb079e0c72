# Bug 881: in a halt, a resend of an item of the last final batch is answered `covered` (open)

**Found by** an independent test of the fix of [bug 800](bug-800-covered-of-a-final-batch-in-a-halt.md), on real processes.

**How it showed.** Half of the builders were paused just as another served a batch as final. In 6 halts of 15, relays said 503 for its items' stories, as that fix intends. Each time, they answered a resend with 200, `covered` and `replicated`. With the pause 3 s later, both answers were `included`.

**Cause.** That fix is in `Tell`, and a submission's answer comes from `Receipt`.

**Why it is open.** No fix was built. A 503 would deny `replicated` though over a third of the builders are in reach. `undecided` would be true, but the outside checks allow it before an item's expiry only at a relay that is in doubt after a start. That change needs its own review.

**Test.** The last assertion of `TestARelayCallsNoItemPendingWhoseBatchBuildersServedJustBeforeAHalt` is expected to fail.
