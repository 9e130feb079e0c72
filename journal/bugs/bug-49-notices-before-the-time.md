# Bug 49: notices that came before the time was learnt were never applied

**Found by** the review at 2efa78f.

**How it showed.** A relay that had started with a wrong clock said `covered` of an included item, 30 blocks after its return.

**Cause.** The pool passes over rows that are not current, and a notice that is kept is not pulled again.

**Fix.** Whenever the clock is set by over a tick, the kept notices are applied again. A segment that waits in the checkpoint is looked for in them too.

**Test.** `TestNoticesThatComeBeforeTheTimeIsLearntAreApplied`.

**Cost.** One pass over at most 128 notices, when a clock is set.

**Attacked.** Someone who did not write it read the fix, and ran its test again under the race detector. It held. No variant was run.
