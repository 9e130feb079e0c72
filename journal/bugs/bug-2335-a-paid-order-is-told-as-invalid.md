# Bug 2335: an order that was paid was told as `invalid` (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** f4aad09f paid an order. After the upgrade an equal order claimed its item, and the first was told to sign again.

**Cause.** The fix of bug 2142 asked for a claim even if the record said `included`, and f4aad09f wrote no claims.

**Fix.** The claim comes before that page of the record. So a record that says `included` is always of a paid order, and needs no further file.

**Cost.** An order whose claim fails keeps its item open, so each call asks the nodes again. The equal order is still told as paid: see [bug 2340](bug-2340-an-older-orders-item-pays-an-equal-one.md).

**Tests.** `TestAnOrderThatAnEarlierReleasePaidStaysPaid`.
