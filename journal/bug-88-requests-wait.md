# Bug 88: hostile members could make others' requests wait 8 hours

**How it showed.** By reading: after 32 amendments within 8 hours, no member's own request was granted until the first of them was that old.

**Cause.** The bound on the roster's growth was a window, which a burst closes for its whole length.

**Fix, in part.** It is a bucket of 32 tokens, and one comes back each 15 minutes. Growth is still 96 amendments a day. Each block that gets a token takes the requests that have waited longest, unless its proposer is hostile.

**Test.** `TestMembersKeepOthersWaitingForOneIntervalAndStayWithinThePace`.

**Cost.** None but the changed rule.

**Still open.** That wait of 15 minutes, or a few times that; a pace for each seat would end it, once old amendments cost no memory (bug 65).
And the bug's second half, which we did not try: a node that took a removed key's segment never asks for the next holder's of that tick. `TestASeatsNextHolderCanFillTheCellOfAVoidSegment` shows it.

**Attacked.** Its test fails with the old window. Nothing more was run.
