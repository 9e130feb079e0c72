# Bug 108: a builder whose prover hung took 10 s to stop

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** It was a suspicion from reading the code, which the test below confirmed. With a longer tick the wait was longer.

**Cause.** A builder leaves the chain before it closes its prover, and the engine was waiting for a check of a proposal.

**Fix.** If leaving takes over a second, the prover's socket is closed, which ends every call.

**Test.** `TestABuilderStopsThoughItsProverHangsInTheMiddleOfAVote`, in `internal/node`.

**Cost.** None. A prover that is embedded in the process can't be ended so.

**Attacked** by someone who did not write it, who read it and ran its test under the race detector. Nothing was found.
