# Bug 11: a proof kept a wrong clock's cutoff

**Found by** the review at 2efa78f.

**How it showed.** A relay that restarted an hour ahead learnt the time and said that it was ready, but its 14 accepted items reached
no builder. A builder that started ahead said `covered` of an item, and answered 404 for its proof.

**Cause.** A node folds from its first tick, and dates the proof by its clock. A proof covers nothing that expires before its cutoff,
and peers don't use one from the future. A set that had not changed was never proven or offered again.

**Fix.** The cutoff is part of what can change: a node folds and offers again if its last cutoff is ahead of its time. Until that fold
is done, a builder answers 503 for the proof of an item that it holds.

**Tests.** `TestAProofThatAFastClockDatedIsMadeAgain`, and `scenarios/regressions/a-wrong-cutoff-is-kept.toml`. No test catches the 503, which lasts a tick.

**Cost.** One fold and one offer, when a clock is set back.

**Attacked.** Someone who did not write it ran its scenario again, and it held. No variant was tried.

Someone else set clocks at random, with restarts, as [bug 10](bug-10-two-relays-one-wrong-clock.md) tells. No item was held back by a cutoff.
