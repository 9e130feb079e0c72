# Bug 744: equal payments with different lifetimes were paid once (closed)

**Found** by an independent test of the fix of [bug 610](bug-610-equal-payments-are-paid-once.md), on real processes. One Python program sent 1,000 equal payments with `prove_all`, and 50 s later one more with `prove`. It was told of 1,001 included items, and 1,000 were paid. After 45 s all were paid. Go had the same mistake.

**Cause.** The clients kept apart the times at which equal payments began, and not their expiries. The default lifetimes are 110 s and 60 s.

**Fix.** They remember each expiry that they have given a payment, until it has passed.

**Tests.** `TestEqualPaymentsWithDifferentLifetimesAreDifferentItems` and its Python namesake failed without the fix. The first case now pays 1,001.

**Cost.** An entry in a map for each item whose expiry the client chose, and up to as many again between two sweeps.
