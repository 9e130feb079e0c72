# Bug 970: a lost fold outlasted the prover's fault (closed)

**Found by** an independent test on real processes.

**How it showed.** A prover left `Fold` calls unanswered for 75 to 80 s, and then answered new ones at once. A lone builder's chain stood for over 90 s more, and 111 and 123 `replicated` items that were sent after the fault expired. At relays, 29 and 30 of 80 `logged` items expired.

**Cause.** The one outstanding fold got 10, 20, 40 and up to 640 s, and nothing asked again meanwhile.

**Fix.** Beside a call whose time has been doubled, the node sends a probe every 5 ticks: a fold whose input has no proof. When one is answered and the last was not, the node sends a copy, and takes the first verdict. [Bug 977](bug-977-a-fault-that-probes-pass.md) is what is left.

Each case was rerun once, on real processes. The relays lost none of 80. The lone builder lost none that was sent after the fault, and 190 in the halt, where it had lost 367 to 391. Its next final batch took 20 to 30 s, which was not traced.

**A first form** sent a copy whenever a probe overtook a call of over 20 ticks. The figures above are of that form. An independent test found that its copies buried a prover that took 16 to 19 s a fold: 10 items of 10 expired, where none had before.

**Cost.** A prover whose probes queue behind its folds may make one needless proof.

**Test.** `TestALostFoldDoesNotOutlastTheProversFault` failed before. `TestASlowProverIsNotBuriedInCopies` bounds the cost.
