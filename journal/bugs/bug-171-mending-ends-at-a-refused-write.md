# Bug 171: one refused write ended a relay's mending for good

**Found by** a tester of the core, who attacked the fix of [bug 166](bug-166-pieces-that-a-full-disk-refused.md).

**How it showed.** A relay was being given the pieces that it had missed, and its disk refused writes for a second. Nothing asked again. The builder and one other relay then lost their disks, and twelve final batches were gone.

**Cause.** A refusal looked like having no room for older pieces. More widely, only a deal could start a round. So there was none in a halt either, nor for batches that a builder had passed over while it caught up.

**Fix.** A relay says when it has no room. Every 30 s the builder asks all for their newest piece, and goes on down with any that has failed since its last round. A height that is passed over starts a round.
A builder that has dealt nothing a minute after its start mends what is witnessed.

**Tests.** `TestOneRefusedWriteDoesNotEndARelaysMending`, `TestARelayThatIsWipedInAHaltGetsItsPieces` and `TestABatchThatWasPassedOverIsDealtByMending`, in `internal/world/deposit`. All failed before. In the first case, on real processes, the relay now gets all 124 pieces, and no batch is lost.

**Cost.** A builder cuts one batch more every 30 s, and does a whole round after each time that it has fallen behind.

**Attacked** by a tester who did not write it. The first case was played again on real processes. The relay got all 124 pieces, and no final batch was lost.
