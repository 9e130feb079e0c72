# Bug 58: one crash while a builder moved halted a small chain

**Found by** the review at 2efa78f.

**How it showed.** A builder of three was killed between the block that granted its move and the next. It came back at its new address, and there was no block in 40 s.

**Cause.** The others dial the old address until that next block, which needed its vote.

**Fix.** A builder whose move it has not seen come into force listens at both addresses, or at whichever its machine has. The checkpoint is saved when an amendment comes into force, so that a later start knows. The same run then made 20 blocks in those 40 s.

**Test.** `TestABuilderThatCrashesAsItMovesIsStillReached`, in `test`.

**Cost.** One more synced write for each move.

**Tried, and not kept.** Listening only at the address in force. A builder that is restarted just after the others have the block, and just before it has, would then stay at an address that nobody dials.

**Attacked** by someone who did not write it. The first reproduction made 20 blocks in its 40 s again. No variant was run.
