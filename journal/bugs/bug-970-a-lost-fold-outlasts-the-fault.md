# Bug 970: a lost fold outlasted the prover's fault (fixed)

**Found by** an independent test on real processes.

**How it showed.** A prover left `Fold` calls unanswered for 75 to 80 s, and then answered new ones at once. A lone builder's chain stood for over 90 s more, and 111 and 123 `replicated` items that were sent after the fault expired. At relays, 29 and 30 of 80 `logged` items expired.

**Cause.** The one outstanding fold got 10, 20, 40 and up to 640 s, and nothing asked again meanwhile.

**Fix.** Once a call has taken 20 ticks, and twice as long as the last proof, the node sends a probe every 5 ticks: a fold whose input has no proof. When a probe overtakes the call, the node sends a copy, and takes the first verdict.
It sends another only after a probe has gone unanswered, or the copy has failed. [Bug 977](bug-977-a-fault-that-probes-pass.md) is what is left.

Each case was rerun once, on real processes. The relays lost none of 80. The lone builder lost none that was sent after the fault, and 190 in the halt, where it had lost 367 to 391. Its next final batch took 20 to 30 s, which was not traced.

**Cost.** A prover that has just become slow, and works on several calls at once, makes one needless proof for each try until it has finished one.

**Test.** `TestALostFoldDoesNotOutlastTheProversFault` failed before. `TestASlowProverIsNotBuriedInCopies` bounds the cost.
