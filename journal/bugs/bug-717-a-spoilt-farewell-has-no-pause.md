# Bug 717: a peer that spoilt its farewells was asked again in every tick (fixed)

**Found by** an independent test of the fix for [bug 477](bug-477-only-a-new-builder-in-reach.md), by reading. It was shown with a whole relay in virtual time, and not on real processes.

**How it showed.** A peer refused a relay's link, and gave a bad answer to its `farewell`. The relay asked 11 times in 5 s, where the protocol allows once in 30 s.
Each time, such a peer could have it read most of a certificate, which is over 70 KB and counts against no quota.

**Cause.** That fix left out the pause after a call that reached nobody. But it took any error for that, also one that came after the peer had answered.

**Fix.** A peer has been reached once it has answered any hello of the question.

**Test.** `TestAPeerThatSpoilsItsFarewellsIsNotAskedMoreOften` fails without the fix.

**Cost.** If a line fails in the middle of an answer, the relay waits 30 s to ask that peer again, as it did in 594437d.
