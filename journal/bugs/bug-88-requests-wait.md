# Bug 88: hostile members could make others' requests wait 8 hours, and a removed key could take its successor's cell

**Found by** the review at 2efa78f.

**How it showed.** Both by reading. After 32 amendments within 8 hours, no member's own request was granted until the first of them was that old.
And a node that took a removed key's segment, while it had not heard of the removal, never took the next holder's segment of that tick.

**Cause.** The bound on the roster's growth was one window for all members, which any of them could close. A dropped cell was never wanted again.

**Fix.** Each seat has a turn of its own, once in 15 minutes times the number of seats. Only further requests share a bucket: 32 tokens, of which one comes back each 15 minutes.
Some such bound must stay, since every amendment is on every disk for good.
A node that drops a void segment, in a tick for which another key had the seat, waits until its own aggregate has lost that cell. It then wants the cell again, from the peers that offer it and from any builder. If another segment comes for it, the node announces that anew, and begins its subscriptions again.

**Test.** `TestAMemberKeepsNoOtherWaitingAndStaysWithinThePace` and `TestAllMembersTogetherStayWithinTwiceThePace`; `TestASeatsNextHolderCanFillTheCellOfAVoidSegment`, which plays both keys on whole machines.

**Cost.** If every member is hostile the roster grows by 192 amendments a day, and not 96, and at first by one for each seat. A builder that had taken such a segment asks the others for the cell, mostly in vain.

**Tried, and not enough.** The bucket alone: one member could still make all others wait for a block in each 15 minutes.
Wanting the cell again at once: the builder took the new segment, but its aggregate kept the old one under that name, and so the item had no proof.

**Attacked** by someone who did not write it. The first fix wanted the cell again by beginning new links. If a block that changes a relay's key is final only after the change was due, every node holds a void segment, and so every node hung up on every peer at once.
No link ends now: `TestAnAmendmentThatEverybodyHearsOfLateEndsNoLink` failed before. The pace of requests was only read.
