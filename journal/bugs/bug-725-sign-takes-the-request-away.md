# Bug 725: `roster sign` gave the request to root, and did not sign through a link

**Found by** [an independent test of the seats' fixes](../reviews/review-of-seats.md), by reading the fix of [bug 721](bug-721-commands-that-spoil-files.md).

**How it showed.** The guide signs with `sudo`. The request then became root's, so its owner could not read it if its mode was 600. Given a symbolic link, `sign` said "Signed", and the file that the link named had no signature.

**Cause.** It renamed a new file over the path that it was given.

**Fix.** It follows the link, and gives the new file the old one's owner if it may.

**Test.** `TestSignKeepsTheRequestsOwnerAndSignsThroughALink`.

**Cost.** None.
