# Bug 50: with no chain, a sealed item ended as `expired`

**Found by** the review at 2efa78f.

**How it showed.** An item was in a builder's batch, and its relay said `expired`, finally.

**Cause.** With no chain a relay hears nothing of what is sealed, and took the expiry for the ending.

**Fix.** Such a story ends as `undecided`, and a resend never gets the code `expired`: see [bug 19](bug-19-expired-of-an-included-item.md). It is still final, since the relay will learn no more, so streams end.

**Test.** `TestWithNoChainASealedItemIsNeverToldAsExpired`.

**Cost.** With no chain a client must look in the builders' batches, as it always had to.

**Attacked.** Someone who did not write it traced each place that says `expired`, as a state or a code. All go by a verdict, and with no chain there is none.
