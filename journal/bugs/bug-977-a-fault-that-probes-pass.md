# Bug 977: a lost fold outlasts a fault that probes pass (fixed)

**Found by** reading the fix of [bug 970](bug-970-a-lost-fold-outlasts-the-fault.md).

**How it showed.** In virtual time, a prover loses valid folds for 85 s, but turns invalid ones down at once. The node gets its proof 65 s after the fault's end. Items can expire meanwhile. A restart of the prover ends the wait.

**Cause.** The probes are answered throughout, so nothing shows when the fault ends.

**What was tried.** Probes, which cure the case in which every fold hangs. A copy every 10 s was worked through, and not built. This prover looks just like one that queues folds of 25 s and finishes even those that were given up. That one's queue would grow faster than the node's patience, and it would never deliver a proof.

**Fix.** While probes are answered, a call that has gone unanswered for 30 s gets a copy, which ends the copy before it. So a node has its proof at most 32.5 s after any such fault, where it waited for up to 640 s.
The 30 s are a quarter of the longest life. An item waits for the fold that is under way at its relay, then for its own, and likewise at a builder, so no slower prover gets it into a batch.

**A plain cap was worked through, and not built.** It gives up every call at 30 s. A prover that queues folds of 25 s and finishes abandoned ones would then take 150 s and six calls for its first proof, and `TestASlowProverIsNotBuriedInCopies` allows 100 s and four.
No call of over 30 s could ever finish, a wallet's included. With a copy the first call lives on.

**Cost.** One kind of prover is given up: it takes over 30 s for a fold, turns probes down at once, queues valid folds, and finishes those that were cancelled. Its queue never empties. Any other prover that takes over 30 s may do each fold's work twice over.
The published profiles are far from that. The slowest, `core`, takes 9.3 s for nine inputs, and a node plans its folds to fit its tick. With ticks of over 1.5 s, the first timeout of 20 ticks takes the place of the 30 s.

**Tests.** `TestALostFoldDoesNotOutlastAFaultThatProbesPass` tries 129 lengths of the fault, and failed before. It had tried only 85 s, against a bound of 10 s, which no safe rule meets at every length. `TestAProverThatIsSlowerThanAnyItemAllowsStillFinishes` fails with a plain cap.
