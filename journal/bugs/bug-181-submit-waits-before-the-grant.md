# Bug 181: `roster submit` waited for a builder that had missed the amendment itself

**Found by** a tester of the operator's tools, who attacked the fix of [bug 150](bug-150-submit-waits-for-a-builder-that-is-shut-out.md).

**How it showed.** One request gave every builder a new key. The builder that was asked was killed just after it had passed that on. When it was back, all refused its key. The command waited out its time, while the chain stood still for the new keys.

**Cause.** It looked for a builder that is shut out only once that builder knew of the grant.

**Fix.** It looks from the start, and says to ask a relay. It costs nothing.

**Test.** `TestSubmitWaitsForNoBuilderThatWasShutOutBeforeItHeardOfTheGrant` fails without it.
In the first case, on real processes, the command now says so after 42 s. The chain stands until the operator has started the new keys, so items that lived 30 s still expired there.

**Attacked** by a tester who did not write it. The first case was played again on real processes: the command said to ask a relay, and that succeeded at once. But it said so only 30 s after the builder was back, so no block came for 42 s, and 53 of 195 acknowledged items, which lived 30 s, expired (one run). With all other nodes paused for 20 s it gave the same advice, which worked.
