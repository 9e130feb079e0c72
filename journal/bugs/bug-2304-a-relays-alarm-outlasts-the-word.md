# Bug 2304: a relay never forgets a batch that a builder once named

**Found by** an independent test of the fixes of bugs 987, 984 and 92, on real processes.

**How it showed.** After a fork had been cured, two builders of four were started in turn on folders of the abandoned chain, and put right. Every relay raised the alarm, and kept it.

**Cause.** A relay kept the highest batch that each builder had ever named as witnessed, so the two words added up.

**Fix.** It keeps only what the builder's latest life has named.

**Test.** `TestABuilderTakesItsWordOnARivalBackByStartingOnTheRightFolder`.
