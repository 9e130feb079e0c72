# Bug 2230: a relay that took no items let short lives wait in its backlog (fixed)

**Found by** the simulated `short-lives-amid-a-backlog`, once relays [refused behind a backlog](../admission-hears-from-the-chain.md). With seeds 1 to 6, 7 to 13 items expired after the cut had healed.

**Cause.** A relay sends first the segments that [are about to expire](bug-900-short-lives-hold-up-a-backlog.md). It took its last proof's cutoff for the time. A relay with no new items makes no new proof, so that was 7 s old, and nothing seemed urgent. A relay whose clients had left would have done the same.

**Fix.** `publish/overtake.go` goes by the pool's tick too. It costs nothing.

**Test.** That scenario, in which 11 items expire without the fix, and none with it.
