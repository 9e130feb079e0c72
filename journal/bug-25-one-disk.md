# Bug 25: an acknowledged item is on one disk (open)

**How it shows.** An acknowledged item is on one disk until the relay's next tick has passed it on, or for as long as the relay is cut off, and is lost if that disk is. `TestAnAcknowledgedItemOutlivesItsRelaysDisk` shows it.

**Cause.** A relay answers once its own log is synced, and no other node keeps an item on a disk until it is in a batch.

**Fix.** One is written and is not yet in: [the patch](../experiments/unfinished/second-copy.patch) is against 24ccb51, and has its own tests and documents. Four peers sync each new segment with its aggregate proof, and carry it after a restart.
Success needs two receipts; otherwise the client gets 503 `unconfirmed` within 2 s, and the item is still carried. Someone who did not write it attacked it, and mended three faults.

**Why it is not in.** It touches every path, and has not been through `.ci/run`: the race detector, the runs on real processes and conformance are left, and so is a review of the attacker's changes to the audit.

**What it will cost.** The p99 of acknowledgements goes from about 10 ms to 600 or 700. With a tick of 2 s, 19% of first answers are `unconfirmed`, and at 3 s 68%. Two colluding liars can still give false receipts. The number 102 is kept for that cost.
