# Bug 841: items are late while most builders have thin uplinks (open)

**Found by** the random family `sequels`, in the simulator: seeds 1 and 18 of its first 60.

**How it shows.** Four builders of seven have 8 Mbit/s down and 1 up. At 50 items a second, 87 of 18,081 pairs miss the six ticks. In 55 of them the item is included before the late builder has covered it.
At 100 a second the audit calls the line a shortage, and 3% of the pairs are late, where 1% may be. In seed 1 no relay refused anything, and every item was included.

**Cause.** It is not traced. One proof takes about a second on such an uplink, and the late items reached their first builder within a second. So the time probably goes in the exchange between builders, by which relays don't steer.

**Why it stays.** No fix was tried. [Bug 82](bug-82-shortages.md) is the same miss on a line that fills suddenly.

**Test.** `scenarios/open/builders-on-thin-uplinks.toml`.
