# Bug 1520: a hostile proposer could have an honest builder's turn skipped (fixed)

**Found by** [an independent test](../reviews/review-of-turns-and-blocks.md) of [the skipping of builders that are away](../a-streak-of-turns.md). In virtual time, with seven real engines and blocks 1 s apart.

**How it showed.** A hostile proposer gave one honest builder a block whose segments nobody had, and left that builder's call for them unanswered. It gave the others another block.
The honest builder lost its turn, whether that was the next round's, the next height's, or that of the height after.

**Cause.** Consensus hears nothing while it checks a block, and a check waits for segments for two timeouts. That is over two intervals of 1 s. So the builder was two heights behind with no vote, which is what being away means.

**Fix.** A check stops waiting once over a third of the voters have announced a later round, or have begun a later height (`comet/outrun.go`). One of those is honest.
A slow builder may still use the pause after the block, unless it is the next proposer. The check of a block that a quorum has prevoted for is never ended, and no computing is thrown away.

**Test.** All three cases of `TestADecoyCostsAnHonestBuilderNoTurn` fail without the fix.

**What is left.** A hostile proposer can also keep the segments of a block that is decided from the next proposer, which must then get them elsewhere before it can propose. Each hostile builder that it asks costs it 750 ms or more.
With blocks 1 s apart that can probably cost it its round. That was only read, and has the effect of [bug 23](bug-23-one-turn-fails-the-rest.md).
