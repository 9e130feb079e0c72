# Bug 743: a second tab of the browser's wallet paid twice (closed)

**Found** by an independent test of the fix of [bug 628](bug-628-the-browsers-wallet-pays-twice.md), in Chromium, on real processes.

**How it showed.** A tab that was opened while a payment was pending said "Send it again: that sends the same item". The first tab saw the payment end, and the second then signed another. Both were paid. The same happened after "another page has just signed this payment", which also says that a resend is safe.

**Cause.** A page read the books again at the click, and by then the other page had struck the payment out.

**Fix.** A page keeps a payment's items in its own memory before it says that a resend is safe.

**Test.** `TestAPageOnAnAllowedOriginKeepsItsWordThoughAnotherTabEndsThePayment` failed in both ways without the fix. Both first cases now pay once.

**Cost.** If a tab is opened while a payment is being refused, that payment keeps its fee until it has expired, or is forgotten.
