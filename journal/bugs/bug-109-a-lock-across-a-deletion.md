# Bug 109: a disk that hung over a damaged file stopped a builder's loop

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** It was a suspicion from reading the code, which the test below confirmed.

**Cause.** The validator deleted a damaged file under the lock that the loop takes to ask for its history.

**Fix.** The file is deleted outside that lock, and its height counts as awaited meanwhile.

**Test.** `TestADiskThatHangsOverADamagedFileHoldsUpNoQuestion`, in `internal/world/engine/validator`.

**Cost.** None.

**Attacked** by someone who did not write it, who read it and ran its test under the race detector. Nothing was found.
