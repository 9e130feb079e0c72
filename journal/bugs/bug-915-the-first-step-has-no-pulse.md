# Bug 915: a loop that was stuck in its first step passed `/livez` (closed)

**Found by** repeating the tests: `TestAStuckLoopFailsTheProbeOfLiveness` failed once in about a dozen runs of its package, in virtual time.

**How it showed.** The probe passed for a minute while the loop was jammed.

**Cause.** The loop's first step was outside `turn`, which keeps the pulse. The test jams that step if the API answers before the loop has begun.

**Fix.** That step is a turn like any other. It costs nothing.

**Test.** `TestALoopThatIsStuckInItsFirstStepFailsItToo` fails without the fix.
