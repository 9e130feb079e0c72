# Bug 25: an acknowledged item is on one disk (open)

**How it shows.** An acknowledged item is on one disk until the relay's next tick has passed it on, or for as long as the relay is cut off, and is lost if that disk is. `TestAnAcknowledgedItemOutlivesItsRelaysDisk` shows it.

**Cause.** A relay answers once its own log is synced, and no other node keeps an item on a disk until it is in a batch.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** answer only when other nodes have synced the item under a verified proof. That will cost the bound of one tick on acknowledgements.
