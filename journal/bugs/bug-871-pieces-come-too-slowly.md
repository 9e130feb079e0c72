# Bug 871: with few relays, `final` fell ever further behind within the rating (closed)

**Found by** an independent check of clients' records, on real processes.

**How it showed.** With 2 relays and 7,500 large items a second, of a rating of 10,000, `final` was 30 s behind after 190 s.

**Cause.** A relay took pieces at 2 MiB/s, however few relays shared a batch.

**Fix.** The rate is at least twice what the rating needs in that group. At full size it is unchanged.

**Cost.** In a small network, a hostile builder can use more of a relay's line.

**Test.** `TestARelayTakesPiecesAsFastAsTheRatingMakesThem`. `TestAHostileDealerCostsARelayABoundedDiskAndLine` demanded less than its own network's rating needs, and now sets the rate of full size.
