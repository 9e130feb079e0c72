# Bug 1881: a wallet could make its caller's word false (closed)

**Found by** reading, in [an independent test of orders](../reviews/review-of-orders-and-outside-provers.md), and confirmed against the wallet's model of the chain.

**How it showed.** `--unsent-until` may be up to 30 s ahead, as from another machine's clock, or a time that is rounded up. The wallet then sent an item that expired before that time.
The same command on an empty disk passed over that item once the nodes had forgotten it, and paid again. That took a start within the 100 s before they forgot the next item too.

**Fix.** A wallet sends no item that the word covers. That costs 30 s at most, and nothing with a time in the past.

**Test.** `TestAWalletMakesNoWordFalse`.
