# Bug 2378: a builder asks a hostile peer for a block before its proposer

**Found by** the gate: `TestNoSoundProposerLosesItsRound` failed by chance, in its case of swallowers.

**How it showed.** Four builders of 13 claimed to hold a block and sent none of it, and an honest proposer lost its round. In virtual time that happened in 2 runs of 84 at f4aad09f, and in 1 of 84 before this fix.

**Cause.** A builder asks the proposer first, but only among the peers whose claims were overdue. A nearer swallower's claim could be overdue sooner. The builder then asked that one, and its second ask came too late for the round.

**Fix.** Once any peer's claim of the block is overdue, the builder asks the proposer, if that has shown the block.

**Cost.** None was seen. The proposer was already the first choice.

**Test.** That test, unchanged, passed 242 runs of 242. A run's slowest block now usually takes 0.80 s, where it often took 1.04 s.
