# Bug 854: Go's `Wait` let an item expire at a relay that was cut off (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** A `logged` item stayed `covered` at a relay with no peers, and expired, though the wallet had a healthy relay too.

**Cause.** `Wait` sent an item again only after `lost` or silence.

**Fix.** It also sends one that is overdue at the builders to a relay that lacks it, as `Submit` does after `unconfirmed`.

**Cost.** While no builder confirms anything, each waiting item is copied to one more of the wallet's relays every 20 ticks.

**Test.** `TestWaitingSendsAnItemThatIsNeverReplicatedToAnotherRelay`.
