# Bug 2352: a new member could not join through a follower of the last release (closed)

**Found by** an independent test, on real processes.

**How it showed.** The follower said `400 unknown parameter "decided"`, and the new relay waited for good.

**Cause.** The fix of bug 2171 always sent that parameter.

**Fix.** After a 400, `DecidedHistory` asks again without it. That also serves a follower whose upstream is older.

**Cost.** One more request for each page at such a node, which still passes on only final amendments.

**Test.** `TestANewKeyJoinsThroughANodeThatKnowsNoDecidedParameter`.
