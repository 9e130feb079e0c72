# Bug 151: the example page paid twice, and the Python wallet died with its relay

**Found by** a tester of clients, in Chromium. It is what was left of [bug 91](bug-91-example-wallets-call-silence-failure.md).

**How it showed.** A double click signed two payments, and both were included. With the builder out of reach, the page said `Failed` of an included payment, and the next click paid again. `wallet.py` ended with a traceback if its relay was down for a second.

**Cause.** The page noted a payment only once the prover had answered. It took the lookup of the details for part of the payment. `await_final` caught nothing.

**Fix.** The page notes a payment as it signs it, and says that one is paid whatever the builder does. `wallet.py` asks again. It costs nothing.

**Tests.** `TestAPageOnAnAllowedOriginPaysOnceForADoubleClickAndNeedsNoBuilder` and `TestThePythonWalletOutwaitsARelayThatRestarts` failed before.

**Attacked** by a tester who did not write it. The first cases were played again in Chromium and with wallet.py, and none shows: a double click and five clicks pay once, an absent builder gives no `Failed`, and wallet.py outwaits a restarted or wiped relay. But the page ignores a changed fee, sticks on a declined or dead item, and pays again after it has said that a resend is safe and then that the item is final; and wallet.py fails if its builder restarts (bug 175).

The Python wallet has since become [a package](../clients.md#python), which has its tests.
