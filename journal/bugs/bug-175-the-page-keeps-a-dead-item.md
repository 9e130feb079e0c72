# Bug 175: the example page kept sending a dead item, and the Python wallet called paid items a failure

**Found by** a tester of the clients, who attacked the fix of [bug 151](bug-151-the-example-page-pays-twice.md).

**How it showed.** After a refusal the user lowered the fee, and the page paid the old one. After `declined`, every click sent the same item again. Its advice that a resend is safe stayed on the page once it no longer was.
`wallet.py` exited with 1 if its builder restarted, though all of its items were included.

**Cause.** The page forgot an item only when its story had ended. The wallet took the builder's stream for part of the payment.

**Fix.** The page also forgets an item that no relay can have taken, or that its relay calls `expired`. One that a relay may have is sent again only at its own fee, and the page says so. The wallet says that an item may yet be included, and goes on to ask its relay. It costs nothing.

**Tests.** `TestAPageOnAnAllowedOriginSignsAgainOnlyWhatNoRelayCanHave` and `TestThePythonWalletSaysThatItemsWhichNoBuilderAnnouncedMayBeIncluded` failed before.

**Attacked** by a tester who did not write it. The first cases were played again in Chromium, and each payment was made once, at the fee in the form; the Python wallet ended with 0 when its builder or its relay restarted. But the page never forgot an item that its relay called `expired` after its stream had closed. That was mended, and the same case then paid once.

The Python wallet has since become [a package](../clients.md#python), which has its tests.
