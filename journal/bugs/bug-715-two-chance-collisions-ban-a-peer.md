# Bug 715: two chance collisions of prints, however far apart, banned an honest peer (fixed)

**Found by** a developer, by reading every cause of a ban after [bug 631](bug-631-a-drained-queue-gets-a-ban.md). It was shown on the fetcher alone.

**Cause.** A hostile relay's false version can share a print with an honest peer's, by chance. The first wrong root was forgiven, but was remembered for as long as the node ran. So in a large network under attack, some honest link would in time have a second.

**Fix.** A wrong root is remembered for a minute.

**Test.** `TestCollisionsThatAreMinutesApartConvictNobody` fails without the fix.

**Cost.** A hostile peer can send one wrong root a minute, and lose only its link each time.
