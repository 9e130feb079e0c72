# Bug 2150: one node's `never` was called safe to sign again on (closed)

**Found by** a review of the promises, by reading.

**How it showed.** `Wait`, `fate`, `submit --wait` and the example page passed on any node's `never` or `expired`. One lying relay of ten could have a payment signed twice. The protocol's page also had the rule for `missed` from before bug 2010.

**Cause.** Only the call that pays counted its nodes.

**Fix.** `Wallet.Fates` puts each `never` to the same panels, and `Wait`, `SendInOrder` and the commands use it. A relay's story `expired` stands only in a network that is too small to be allowed a liar. `fate` and Python fetch genesis for the number of seats, and check it against the network that the item names. The page asks two nodes at most, so it keeps the payment open until the user chooses to trust them.

**Cost.** With ten relay seats or more, a wallet with one relay can't learn of an expiry, and says so at once. Python has a copy of the network ID's formula. A single node's `included` is still passed on: it has evidence, and leads nobody to sign again.

**Tests.** `TestWaitingTakesNoOneNodesWordThatAnItemHasExpired`, `TestFateAndWaitTakeNoOneRelaysWordOfTen`, `test_waiting_takes_no_one_relays_word_of_ten`, and the page's `SignsNothingNewOnOneNodesWordOfAnExpiry`.
