# Bug 1680: a builder that declined to lock again dropped the block of its older lock

**Found by** a review of 3bd05029, which brought it. No release had it.

**How it showed.** A builder precommits a block. In the next round the same block has a quorum's prevotes again, but over a third have precommitted no block, so the builder declines.
A round later it is shown the first round's commit. A real engine in virtual time then waited for the block until the test gave up, after 90 s.

**Cause.** To decline, the builder undid CometBFT's lock, which held the only copy of the block that a commit can use. Before 3bd05029, a builder with an older lock did not decline for lateness.
By reading, hostile builders with a few turns in a row can do this to every honest builder that holds the block, and so halt the chain. No wrong block could be decided, since the signer kept its own lock.

**Fix.** A builder that declines keeps CometBFT's lock if the signer is locked on that very block.

**Test.** `TestABuilderThatDeclinesToLockAgainKeepsTheBlockForItsCommit` fails without the fix. It has one engine, and casts the other votes itself.
