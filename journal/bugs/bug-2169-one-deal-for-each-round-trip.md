# Bug 2169: with blocks closer than a round trip, `final` fell ever further behind

**Found by** an independent test, on real processes.

**How it showed.** With blocks 100 ms apart and relays 200 ms away, ten batches a second were decided and 4.5 became final. After 100 s an item took 50 s.

**Cause.** A builder dealt one batch at a time, and a stream carried one request at a time. The batches that a long outage left behind were dealt one by one too.

**Fix.** [Several batches are dealt at once](../long-deals.md#several-batches-at-once), and count as dealt in order. In the same case `final` is two or three batches behind, and an item takes 3 s.

**Cost.** A builder may hold 64 MB of batches and their pieces in memory, where it held one batch. A relay may get pieces out of order.

**Tests.** `TestFinalKeepsUpWithBlocksThatAreCloserThanARoundTrip`, on whole nodes, and `TestBatchesThatHaveWaitedAreDealtAtOnce`.
