# Bug 891: a starting builder took its own pause for a thin line (closed)

**Found by** reading, in an independent test of the fixes for thin lines. No release had it.

**How it would show.** A builder that is paused in the middle of another's testimony does not ask that builder again for three times the pause. A chain that needs its vote stands meanwhile.
Five tries on real processes, with pauses of 30 and 40 s, did not hit that moment.

**Cause.** The rest after a slow answer had no bound.

**Fix.** An answer counts as no slower than a call may last, so the rest is 30 s at most.

**Cost.** None.

**Test.** `TestAPauseDuringAnAnswerPassesForNoThinLine`.
