# Bug 881: in a halt, a resend of an item of the last final batch is answered `covered`

**Found by** an independent test of the fix of [bug 800](bug-800-covered-of-a-final-batch-in-a-halt.md), on real processes.

**How it showed.** Half of the builders were paused just as another served a batch as final. In 6 halts of 15, relays said 503 for its items' stories, as that fix intends. Each time, they answered a resend with 200, `covered` and `replicated`. With the pause 3 s later, both answers were `included`.

**Cause.** That fix is in `Tell`, and a submission's answer comes from `Receipt`.

**Fix.** Where `Tell` refuses to call an item pending, the answer to a submission is `undecided`, and still says `replicated`. A 503 would deny `replicated` though over a third of the builders are in reach.
The same mistake was there for an ending that the relay's disk won't take.

**Cost.** None at a node. The outside checks allowed `undecided` before an item's expiry only just after a start. They now also allow it in the answer to a submission of an item that a batch had by then, with the same 12 ticks to find out.

**Tests.** `TestARelayCallsNoItemPendingWhoseBatchBuildersServedJustBeforeAHalt` and `TestARelayThatCannotSaveAnEndingDoesNotCallTheItemPending` fail without it.

The first case was played again on real processes. Of nine halts, five had the 503, and each resend was `undecided` and `replicated`. Before the fix, eight had it, and each resend was `covered`.
