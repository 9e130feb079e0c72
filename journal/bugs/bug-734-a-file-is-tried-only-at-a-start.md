# Bug 734: a running node never tries an unreadable file of items again (open)

**Found** in the fix of [bug 605](bug-605-numbers-used-twice.md). [An independent test](../reviews/review-of-storage.md) showed it in virtual time, on a real store.

**How it shows.** A relay can't read a file of its log at a start. The error passes two seconds later, and the file is whole. Its items are not carried, so they expire unless the relay is restarted, a peer has them, or clients send them again.
By reading, the same goes for a checkpoint and a builder's replicas. The guide promises that a node resumes by itself once a failing disk is mended, and loses nothing.

**Cause.** Only a start reads the log. A relay's machine takes what was recovered once, before it gives out any number or name.

**No fix was built.** Refusing to start is [bug 33](bug-33-unreadable-sector.md). The next thing to try is to read such files again every few seconds, and to begin a new life when one is whole, as a node does to change branch.
That must not let a sector that comes and goes keep the relay from serving.

**Test.** `TestARunningRelayTakesUpAFileWhoseReadErrorHasPassed` is expected to fail.
