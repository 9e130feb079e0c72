# Bug 621: `wait=covered` gave a story that was neither covered nor replicated (closed)

**Found by** an independent record of what clients sent and got back.

**How it showed.** After a relay and two builders of four restarted, 35 of 86 such requests got `200` with `{"state":"undecided"}`. The items were replicated.

**Cause.** There were two ways to tell an item that the relay had taken before it could rule out an earlier inclusion. The answer to the submission had `replicated`, and a later look did not. The wait took any story that differed from the first for progress.

**Fix.** One function makes that story for both. An `undecided` story that is not final reaches no goal, which deletes the comparison with the first story.

**Cost.** Such a wait lasts until the builders have searched for the item, or for its 30 s.

**Tests.** `TestAnUndecidedItemThatWasToldAsReplicatedStaysSoAndIsFollowed` and `TestAnUndecidedStoryEndsNoWaitForCovered`.
