# Bug 610: equal payments were paid once, and each was told as included (closed)

**Found** by an independent test of the clients, on real processes. Twenty equal lines for `submit --bundle` made 6 to 10 payments, and in Python one.

**Cause.** Payments that were signed in one millisecond got one expiry, and so were one item.

**Fix.** A client that chooses an expiry never gives equal payments the same one: each gets a millisecond more. That covers `Prove`, `ProveAll`, `prove --stdin`, `--bundle` and Python's provers. Equal payments that state their expiry can't be told apart. `Fold`, `ProveAll`, `SendInOrder`, the commands and their Python peers refuse those, and name both.

**Tests.** `TestEqualPaymentsAreDifferentItemsOrAnError`, `TestEachLineOfABundleIsAnItemOfItsOwn` and `test_equal_payments_are_different_items_or_an_error` failed without the fix. The first case now pays 20 of 20.

**Cost.** One more hash for each item. The last of 1,000 equal payments lives up to a second longer.

**Considered.** Refusing all equal lines would have broken a documented use. Separate signers are [bug 742](bug-742-separate-signers-make-one-item.md).
