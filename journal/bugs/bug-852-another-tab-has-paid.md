# Bug 852: a tab said that nothing was paid, of what another tab had paid (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** One tab hung at a prover. A second sent the same payment, which was included. The first then failed, said "Nothing was paid", and a click paid again.

**Cause.** The first tab learnt of the second only by a mark on the payment's entry, which the second had removed. This was left of bug 743.

**Fix.** An entry that has gone from the books counts as sent.

**Cost.** None.

**Test.** `TestAPageOnAnAllowedOriginKnowsThatAnotherTabMayHavePaidWhileItsProverHung`.
