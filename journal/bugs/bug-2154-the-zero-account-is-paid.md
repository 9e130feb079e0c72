# Bug 2154: with no `--target`, the zero account was paid (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** `submit --until-included --amount 250` paid the zero account, with no warning. So would an order.

**Cause.** A target that is left out is zero.

**Fix.** The calls that pay once, and those that sign orders, refuse a transaction that has an amount and the zero target. An item that an earlier release issued is still followed to its end.

**Cost.** Those calls can no longer pay the zero account on purpose. Plain `submit` and `prove` are as they were: the manual uses them with no target, to try a network.

**Tests.** `TestAPaymentHasNoDefaultRecipient` and its twin in Python.
