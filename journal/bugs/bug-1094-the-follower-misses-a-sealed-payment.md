# Bug 1094: with no chain, the follower misses a payment that was sealed during a gap (open)

**Found by** an independent test of the clients, on real processes.

**How it shows.** The follower's builder is paused. A payment with 8 s to live is sealed at a second builder, which then restarts. The follower moves there, gets a gap, and prints neither the payment nor a warning.

**Cause.** It reads batches only after a final one, and with no chain none is final.

**Left to try.** No fix was attempted. With no chain each builder numbers its own batches, so the follower needs a height for each builder, and must read them all after a gap.

**Test.** `test_with_no_chain_it_prints_what_was_sealed_during_a_gap` is expected to fail.
