# Bug 204: a builder that restarted more often than once a minute never pruned

**Found by** a tester who attacked the fix of [bug 140](bug-140-pruned-before-it-was-served.md).

**How it showed.** One that restarted every 50 s had pruned nothing after 18 minutes.

**Cause.** It first saved for how long it had served its batches after a minute.

**Fix.** A builder that starts with more batches than it is set to keep saves that after 4, 12, 28 and 60 s. So about half of a short life counts, or more. One of under 4 s still counts for nothing.

**Test.** `TestABuilderPrunesThoughItRestartsMoreOftenThanOnceAMinute`, in `internal/world/engine/validator`, fails without it. The fix was not run on real processes.

**Cost.** Three more small writes after a start.

**Attacked** by a tester who did not write it. On real processes a builder of four was killed every 30 s for 17 minutes, in one run. It pruned in step with the other three, and no batch that was still owed was denied. The old code was not run.
