# Bug 224: a request that root had signed kept a relay's next key from starting

**Found by** a tester of the operator's tools.

**How it showed.** The guide signs with `sudo`. Under a umask of 077 the relay's next key then ended at its start, with `STOPPED: permission denied`.
The guide's line also asked the relay itself for the roster, though that must be stopped.

**Cause.** `roster sign` writes that mark as its own user, with the mode that the umask leaves.

**Fix.** Whoever can enter the folder can read the mark, which holds no secret. The guide's line names another node. That costs nothing.

**Test.** `TestARelaysKeySignsItsLeaveOnlyWhenItHasHandedOnAndThenAcceptsNoMore` now signs under that umask and checks the mode, and fails without the fix.

**Attacked** by a tester who did not write it. Root signed a relay's rekey under a umask of 077, asking another node, and the next key became ready as the relay's own user, in one run.
