# Bug 747: the live page still said "did not accept" of an included item (closed)

**Found** by an independent test of the fix of [bug 629](bug-629-the-live-page-says-false-things.md), in Chromium, on real processes. A relay was killed before it answered, and restarted. In three tries of five the page said that the relay had not accepted the item, which was then included.

**Cause.** The page took "connection refused" to mean that nothing was sent. But net/http sends again when a kept connection breaks, and reports only how the last try ended.

**Fix.** The page counts its connections, as the wallet does. An item is refused only if each of them had a relay's conclusive answer.

**Test.** `TestAnItemIsRefusedOnlyIfNoTryMayHaveReachedItsRelay` failed without the fix. The first case now says "did not confirm" in eight tries of eight, and a relay that was dead before the click still gives "did not accept".

**Cost.** None.
