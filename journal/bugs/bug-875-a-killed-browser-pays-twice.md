# Bug 875: the example page paid twice after its browser was killed (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** Chromium was killed a second after a click. The page then knew nothing of that payment, and signed another.

**Cause.** The books were only in `localStorage`, which a browser writes out seconds later.

**Fix.** The entry, the seed and the nonce are also synced to IndexedDB before anything goes to the prover.

**Cost.** One sync for each payment.

**Test.** `TestAPageOnAnAllowedOriginPaysOnceThroughACrash`.
The page now waits for IndexedDB as it loads. A click in that time reloaded it, which failed a test on busy cores, so the form is hidden until then.
