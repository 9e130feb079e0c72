# Bug 2182: a follower's final `included` goes back to `covered` (open)

**Found by** an independent test, on real processes.

**How it shows.** With no fault, 14 minutes after `included`, the same follower said `covered` and not final.

**Cause.** `passer.Story` works the ending out anew for each question. It takes `pruned` for no ending, and falls back on the relay's old story.

**Left to try.** Keep the ending, or drop the entry once the item's expiry is closed.

**Test.** `TestAFollowerTakesBackNoEndingOnceItHasPrunedTheBatch`.
