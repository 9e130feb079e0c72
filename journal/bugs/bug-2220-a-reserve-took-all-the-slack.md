# Bug 2220: the time kept for a backlog left rounds none

**Found by** running the case of [bug 2122](bug-2122-a-backlog-costs-honest-turns.md) again, after a change that was in no release.

**How it showed.** At a rating of 50,000, rounds had a timeout of 1.2 s while 300,000 items waited. 17 rounds failed, where 6 had before.

**Cause.** The budget kept back the time that a backlog would need, as far as its slack went. At that rating it was all but the spare rounds, so one failed round left nothing for a full block.

**Fix.** It keeps back the whole time or none, and only if that leaves half of the slack. The time is now worked out from what real builders took.

**Test.** `TestNoRatingLeavesABacklogsRoundsWithoutSlack`.
