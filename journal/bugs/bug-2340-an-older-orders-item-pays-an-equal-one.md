# Bug 2340: an older order's item is told as paying an equal order (open)

**Found by** the test of bug 2335. It is a part of [bug 2142](bug-2142-two-orders-share-an-item.md), and f4aad09f has it too.

**How it shows.** An earlier release has paid an order. An equal order, with the same nonce and an item in common, is then told as `paid`, and the chain has one item.

**Cause.** Earlier releases wrote no claim on the item, so the equal order gets it.

**No fix yet.** The payer could read every order's record before it claims an item that it did not send. That was not built: a second payer of 1,000 orders would read a million records. Writing the missing claims once for each folder is left to try.

**Test.** The mark in `TestAnOrderThatAnEarlierReleasePaidStaysPaid`.
