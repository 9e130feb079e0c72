# Bug 865: a slow clock made an old checkpoint pass for the operator's word (closed)

**Found by** an independent test of the core, on real processes.

**How it showed.** Every folder was restored, and two builders of four started an hour slow, with an old checkpoint in their settings. They voted, and a final item became `never`.

**Cause.** A checkpoint counted if it was dated after the start, by the wall clock.

**Fix.** It must also be later than the checkpoint that this start had.

**Cost.** None.

**Test.** `TestASlowClockMakesNoOldCheckpointAnOperatorsWord`. A checkpoint that is first given at a later start is [bug 995](bug-995-a-slow-start-revives-an-old-word.md).
