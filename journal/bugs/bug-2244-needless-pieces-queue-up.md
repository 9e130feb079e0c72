# Bug 2244: slow relays sent a whole history that was already rebuilt

**Found by** an independent test of [long deals](../long-deals.md), which caused it, on real processes.

**How it showed.** A wiped builder had every batch back after 6 s, from two fast relays. No new batch was final until 36 s, while four relays filled their lines with pieces that nobody needed.

**Cause.** A stream carries any number of requests, and none can be taken back. Each withdrawal asked every relay, so the requests queued up at the slow ones, ahead of new deals.

**Fix.** A relay is asked for one piece at a time. A withdrawal that ends before a relay's turn never asks it. [Bug 2243](bug-2243-dealing-holds-the-history-in-memory.md) has the measurements.

**Cost.** A relay that is still sending its last piece is asked for the next up to a round trip later.

**Test.** `TestASlowRelaySendsNoHistoryThatOthersHaveRebuilt`.
