# Bug 855: `follow_pool.py` missed one item, and printed another twice (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** An item whose batch was decided but not final at the start was never printed. If nothing became final for some minutes after the start, an item was printed twice.

**Cause.** The recipe took decided batches for final ones: for the height from which it reads batches, and for what it may forget.

**Fix.** With a chain, both go by final batches.

**Cost.** None.

**Test.** `test_it_prints_what_was_pending_and_what_the_stream_missed` now has both.
