# Bug 91: the example wallets took silence for failure

**Found by** developers, while they mended the first 89.

**How it showed.** After a submission that got no answer, the Python wallet said that no relay had accepted the item, and the browser's said that it had failed. The relay may have had it. The browser's next click signed a second payment.

**Cause.** Unlike the Go client, neither kept track of an attempt whose outcome it didn't know.

**Fix.** Both say that the item may yet be included. The page keeps what it has sent until its story ends, and sends the same bytes for the same payment.

**Test.** `TestThePythonWalletSaysThatAnUnansweredItemMayBeIncluded` and `TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterASilence`, in `test`.

**Cost.** Once a page has sent a payment, it signs no equal one until that has ended. It forgets when it is reloaded; a real wallet would save the item.

**Attacked** by someone who did not write it. The Python wallet still took `timeout` and `internal` for a plain no, though the item may be accepted after either. It now doubts the same three codes as the Go client, and its test tries each. By reading, the page errs on the safe side after a rejection: it offers the same bytes for that payment until it is reloaded.

The Python wallet has since become [a package](../clients.md#python), which has its tests.
