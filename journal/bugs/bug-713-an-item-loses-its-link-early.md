# Bug 713: in a halt, an item far from its end could lose its link (fixed)

**Found by** an independent test of the relay's core, by reading. It was shown on the stage, and not on real processes.

**How it showed.** In a halt, a relay confirmed 50 items, each of which expired a second before the last. For 40 s of the first item's life, no link led to it. Order is promised but for an item that is near its end.

**Cause.** Of more than ten ties, the one goes that a later tie stands in for longest. But the later tie did not inherit that duty, and looked just as cheap to drop. So the oldest tie went each time.

**Fix.** A tie that goes passes its duty to the tie that stands in for it. The ten that stay are then spread over the expiries.

**Test.** `TestAnItemLosesItsLinkOnlyNearTheEndOfItsLife` fails without the fix.

**Cost.** None.
