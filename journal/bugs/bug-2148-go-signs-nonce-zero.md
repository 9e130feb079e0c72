# Bug 2148: Go's `Prove` and `SignOrder` made one item of two payments (closed)

**Found by** a review of the promises. It is the rest of [bug 742](bug-742-separate-signers-make-one-item.md).

**How it showed.** Two programs that signed an equal payment with no nonce in one millisecond made one item, and both heard `included`.

**Cause.** Go can't tell a nonce that is left out from 0, and signed 0.

**Fix.** `Prove` draws a nonce for an item with neither a nonce nor an expiry, unless `Wallet.ZeroNonce` is set. An item with an expiry stays as it is, since its caller may be making it again. `ProveAll` keeps a 0 if any item has a nonce. `SignOrder` draws one.

**Cost.** A program that counts from 0 must set `ZeroNonce`. A random expiry would have needed no such step, but has only some thousands of values.

**Tests.** `TestEqualPaymentsOfSeparateProgramsAreDifferentItems` and `TestAStatedNonceOfZeroStays`.
