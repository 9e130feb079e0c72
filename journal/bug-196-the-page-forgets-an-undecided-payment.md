# Bug 196: with no chain, the example page signed a payment twice

**Found by** a tester of the clients, by reading. A developer confirmed it by the test, in a real browser.

**How it showed.** With no chain every story ends as `undecided`. The page then forgot the payment, so the next click signed another, though a builder may have sealed the first.

**Cause.** It took any final story for a known outcome.

**Fix.** It keeps such a payment, sends the same bytes at the next click, and says where to look. To pay the same again, reload the page.

**Test.** `TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterAnEndThatTellsNothing` fails without it.
