# Bug 977: a lost fold outlasts a fault that probes pass (open)

**Found by** reading the fix of [bug 970](bug-970-a-lost-fold-outlasts-the-fault.md).

**How it showed.** In virtual time, a prover loses valid folds for 85 s, but turns invalid ones down at once. The node gets its proof 65 s after the fault's end. Items can expire meanwhile. A restart of the prover ends the wait.

**Cause.** The probes are answered throughout, so nothing shows when the fault ends.

**What was tried.** Probes, which cure the case in which every fold hangs. A copy every 10 s was worked through, and not built. This prover looks just like one that queues folds of 25 s and finishes even those that were given up. That one's queue would grow faster than the node's patience, and it would never deliver a proof.

**Test.** `TestALostFoldDoesNotOutlastAFaultThatProbesPass` is expected to fail.
