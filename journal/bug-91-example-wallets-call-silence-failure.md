# Bug 91: the example wallets took silence for failure

**How it showed.** After a submission that got no answer, the Python wallet said that no relay had accepted the item, and the browser's said that it had failed. The relay may have had it. The browser's next click signed a second payment.

**Cause.** Unlike the Go client, neither kept track of an attempt whose outcome it didn't know.

**Fix.** Both say that the item may yet be included. The page keeps what it has sent until its story ends, and sends the same bytes for the same payment.

**Test.** `TestThePythonWalletSaysThatAnUnansweredItemMayBeIncluded` and `TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterASilence`, in `test`.

**Cost.** One page can't have two equal payments under way. It forgets when it is reloaded; a real wallet would save the item.
