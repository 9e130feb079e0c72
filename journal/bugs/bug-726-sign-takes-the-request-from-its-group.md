# Bug 726: `roster sign` took a shared request out of its group

**Found by** [an independent test of the fixes to restores](../reviews/review-of-restores.md), on real processes. 594437d does not have it.

**How it showed.** Two users shared a request through its group, with mode 660. After the second had signed, the first could not read it.

**Cause.** The fix of [bug 725](bug-725-sign-takes-the-request-away.md) set the new file's owner and group in one call. Only root may set the owner, so for anyone else it set neither.

**Fix.** It sets each by itself.

**Test.** `TestAColleagueWhoSignsLeavesTheRequestInItsGroup`. Only as root can it stage two users.

**Cost.** None.
