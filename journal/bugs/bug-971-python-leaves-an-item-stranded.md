# Bug 971: Python's `wait` let a stranded item expire (closed)

**Found by** an independent test on real processes.

**How it showed.** A relay logged an item, and its prover died. `Wallet.wait` ended with `never` beside three healthy relays, 3 times of 3.

**Cause.** The wallet resent only on `unseen`, and a relay calls its own items `pending`.

**Fix.** Every 10 s, and first after half of the item's spare life if that is sooner, the wallet asks its relay for the story. Unless the item is replicated, it sends the bundle to the next relay, as Go's wallet does. In the rerun the item was final after 13 s.

**Cost.** One lookup every 10 s, and one upload while the item is not replicated.

**Test.** `test_waiting_moves_on_only_an_item_that_is_not_replicated` failed before.
