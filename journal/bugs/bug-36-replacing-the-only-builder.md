# Bug 36: replacing the only builder could end the chain

**Found by** the review at 2efa78f.

**How it showed.** `roster submit` said that the change was in force, the guide's next line deleted the old builder's folder and key, and in 3 runs of 6 the chain never moved again. In the other three every earlier batch was gone.

**Cause.** `submit` took the word of the builder that was going, which may alone have had the block that ends its term. And the guide deleted a folder without asking whether anybody else had what was in it.

**Fix.** The guide hands the seat's folder to its next key, so that the last block and the batches survive whatever the timing. `submit`, if it must ask a builder that goes, also waits until that builder's peers have hung up on it, which they do when they have the block.

**Test.** `TestTheGuideReplacesTheOnlyBuilderAndLosesNoBatch`, in `test`. It deletes the folder if the guide says to.

**Cost.** `submit` returns about a tick later. A relay that never hangs up makes it time out, saying that the change may yet be in force.

**Attacked** by someone who did not write it. The relays were killed before the amendment, and between it and the next block. `submit` never said that the change was in force: it timed out both times, so the guide's next line is not reached.
