# Bug 1094: with no chain, the follower misses a payment that was sealed during a gap (closed)

**Found by** an independent test of the clients, on real processes.

**How it shows.** The follower's builder is paused. A payment with 8 s to live is sealed at a second builder, which then restarts. The follower moves there, gets a gap, and prints neither the payment nor a warning.

**Cause.** It reads batches only after a final one, and with no chain none is final.

**Fix.** After a gap it reads the batches that each builder has sealed since 10 s before the stream was last whole. It goes on asking a builder that is down, and warns if one has pruned those batches.

**Tried first:** a height for each builder, and the account's list of included items. That passed the bug's test, whose scripted builder served such a list. A real builder with no chain answers `/v1/items` with a 404.
Heights also fail behind a balancer, where one address has several builders, so the fix goes by the batches' times. Behind a balancer the follower still reads only the builder that it reaches.

**Cost.** While a builder stays down after a gap, the follower forgets no ID.

**Test.** `test_with_no_chain_it_prints_what_was_sealed_during_a_gap` now has two builders, which answer as real ones do.
On real processes, in one run, a payment was sealed while the follower was paused, its builder dead and the next builder then restarted. The follower printed it once, and that of 5d0383a8 did not.
