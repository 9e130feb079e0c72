# Bug 196: with no chain, the example page signed a payment twice

**Found by** a tester of the clients, by reading. A developer confirmed it by the test, in a real browser.

**How it showed.** With no chain every story ends as `undecided`. The page then forgot the payment, so the next click signed another, though a builder may have sealed the first.

**Cause.** It took any final story for a known outcome.

**Fix.** It keeps such a payment, sends the same bytes at the next click, and says where to look. To pay the same again, reload the page.

**Test.** `TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterAnEndThatTellsNothing` fails without it.

**Attacked** by a tester who did not write it. In a real browser with no chain, two more clicks after `undecided` sent an item with the first one's expiry, which was refused: one run at the same relay, and one at another. The builder's batches were not counted.
