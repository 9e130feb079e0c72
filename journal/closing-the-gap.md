# Is the gap to ca3703d closed on real machines?

**The question, written before any machine was started.** [At b30d4cf](real-machines-again.md) `sharded` had late pairs and refusals where ca3703d beside it had none.
Since then vouchers take far fewer messages, a builder's loop no longer walks all relays, and half of the builders deal each batch's pieces.

1. Does `sharded` on 128 machines as they come now have no more late pairs and refusals than ca3703d on the same machines?
2. What do `sharded-faults`, `sharded-hostile` and `sharded-hostile-builders` do there? They have not run on real machines since the builders took the second copy.

A quarter can't tell, since a builder's loop has half the work there. The order is this commit, ca3703d, this commit, and then the three others, which are left out if the healthy runs collapse.

**A second question, also written first.** The last schedule that won in the simulator collapsed on real machines. Does the aligned one hold there, with builders under 4 cores and shedding nothing, and is its p99 near the simulator's?
That needs 100 real feeds at a builder with a machine of its own, so `sharded-quarter --target fast` on 40 machines, with the unaligned commit beside it.
