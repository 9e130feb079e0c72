# Bug 1050: the follower printed a blob's root as a payment (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** After `submit --blob --target SHOP --amount 100000`, `follow_pool.py` printed the same line as for a payment of 100,000. A shop that followed the recipe would credit it.

**Cause.** A filter by recipient matches a blob's root too, and a blob's amount is its length. The recipe never looked at the kind.

**Fix.** `show` prints only transactions. The stream, the pool and the batches all pass through it.

**Test.** `test_it_prints_what_was_pending_and_what_the_stream_missed` has a blob in its pool.
