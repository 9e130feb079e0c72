# Bug 194: a relay went over to a second witnessed branch with no alarm

**Found by** a tester of the operator's tools, and traced by a tester of the witnesses.

**How it showed.** After a fork as in [bug 135](bug-135-a-witness-that-has-forgotten.md), a relay returned with one witnessed branch, and met the other. It started again once, and was ready on the other. Only a builder raised the alarm.

**Cause.** A relay kept its last witnessed batch on its disk until it had the child of that. But the child may be of its own branch, while its tip has leapt to the rival. The rival's witnessed batch then took that place, and the next life had no evidence.

**Fix.** It keeps that batch until hashes lead from it to the next that it takes as witnessed, or the child is too old to pull.

**Test.** `TestAWitnessedBatchIsNotPassedUntilHashesLeadFromItToTheNext` fails without it. In the first case, on real processes and busy cores, the relay now raised the alarm: one run. It did not always fail before.

**Cost.** While a relay lacks a notice in between, the witnessed height on its disk lags, by up to 130 s. The fix has not been attacked by anybody else.

**Attacked** by a tester who did not write it. In the first case, played once more on real processes, the relay raised the alarm, as did the builder, and the guide's remedy then kept the shorter chain. Reading the change found no harm.
