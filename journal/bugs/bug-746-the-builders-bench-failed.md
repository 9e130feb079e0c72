# Bug 746: `bench --builder` failed at its start (closed)

**Found** by an independent test of the fix of [bug 614](bug-614-a-subscriber-loses-items-with-no-gap.md), on real processes. Two runs of two ended with `not_ready (503): it has no live peer`. The release before that fix passed.

**Cause.** The bench opened the builder's stream once, before the builder was ready. Such a builder now refuses streams. No test ran this mode.

**Fix.** The bench follows the stream as other readers do, and resumes it. A gap still fails the run.

**Test.** `TestTheOwnerWaitsForItsBuildersStreamAndFailsAtAGap` failed without the fix. The first case now prints its result.

**Cost.** A stream that breaks and resumes with no gap no longer fails the run.
