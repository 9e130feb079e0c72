# Bug 4: one block in two encodings kept a builder down for good

**Found by** the review at 2efa78f.

**How it showed.** A hostile proposer gave one builder its block with a field that protobuf skips, and the others finalized it without. That builder panicked, at every start.

**Cause.** CometBFT takes a block for any other with its hash, and then panics if their parts differ. The hash doesn't cover the encoding.
Nor does it cover the round of the block's last commit, which is a second way that we found on the way.

**Fix.** A block's last part gets in only if the block is valid, and encoding it again gives the same parts. So each hash has one block that consensus can hold. The builder waits for the committed parts, as if it had been sent nothing.

**Test.** `TestOneBlockInTwoEncodingsStopsNobody`, in `internal/world/engine/comet`, has both ways, and each crashes the old code. On real processes, the first reproduction now kills nobody.

**Cost.** See bug 2.

**Attacked.** Someone who did not write it ran the first reproduction again on real processes, and nobody died. They found no other field that the hash leaves out and the screen lets through, by reading.
