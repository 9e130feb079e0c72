# Bug 132: a builder whose prover was down took batches for lost

**Found by** a tester of the clients and connectors.

**How it showed.** A lone builder started before its prover. It logged that a quorum lacked a final batch, and went on without batches that were on its own disk: three runs of three. Each time it took them back before it proposed.

**Cause.** A file that could not be checked counted as a bad one.

**Fix.** The prover's failure is told from a verdict. If any copy went unchecked, the batch is not lost, and the builder tries again.

**Test.** `TestABuilderThatStartsBeforeItsProverGivesNoBatchUp`, in `internal/world/engine/comet`, fails without it.

The first case no longer shows it.

**Cost.** None.

**Attacked** by a tester who did not write it. The first case no longer shows, with the prover 2 and 5 s late. Provers were also killed and paused under load, among four builders of which one lost its disk twice. No final story or list was wrong. By reading, no other check of a stored batch takes a failure for a verdict.
