# Bug 2333: one `sign` command made two orders (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** With `--start` and `--nonce` stated, a machine that had signed last week's equal order moved this week's by 1 ms. Another machine, or f4aad09f, did not, and both orders were paid.

**Cause.** The fix of bug 2142 made an order depend on its signer's history, and took orders to clash even if their terms were far apart.

**Fix.** A stated start is never moved. The signer notes whole terms, and refuses a stated one that truly shares an item with another. A term that starts now is still moved, since each such run is a new order anyway.

**Cost.** Equal orders with one nonce, whose stated terms share an item, are now refused. That outdates the first script of bug 2142, so `test/cases/payments/equal-orders` replaces it. Signing reads one small file for each equal order before it.

**Tests.** `TestAStatedStartIsNeverMoved`, `TestATermThatStartsNowMovesPastEqualOrders` and `TestEqualOrdersThatStateOneNonceShareNoItem`.
