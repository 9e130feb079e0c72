# Bug 897: the example page lost a key that it had shown (closed)

**Found by** an independent test of [bug 875](bug-875-a-killed-browser-pays-twice.md)'s fix, on real processes.

**How it showed.** Chromium was killed a second after the page first showed its address. It came back with another key, so whatever was paid to the first would be lost.

**Cause.** The seed was synced only with the first payment.

**Fix.** It is synced before the page shows it.

**Cost.** One sync for each load.

**Test.** `TestAPageOnAnAllowedOriginKeepsANewKeyThroughACrash`.
