# Bug 2: one proposal's date crashed every builder, again at each start

**Found by** the review at 2efa78f.

**How it showed.** A hostile proposer dated CometBFT's header 9999-12-31. All three honest builders died, and died again at each restart.

**Cause.** CometBFT holds on to a block that it finds invalid, and dates even its vote against it a millisecond later. Protobuf has no year 10000.
It recovers from a panic as it runs, but not as it replays its log. So any panic that a peer could cause was a crash at every start.

**Fix.** Two invariants were missing.

- *Consensus holds only blocks that follow from its state.* A block's last part gets in only if the block is valid: `comet/screen.go`.
- *A panic costs one stream, proposal, testimony or session.* There is now a recover around the replay, the three gossip loops of each peer, the vetting of a proposal, testimony, endorsements and commits.
  If the replay panics, the one entry at which it did is dropped. The rest of the log stays, and with it a locked block. The record of signatures is never touched.
  A builder whose session has failed asks for a newer tip before it starts the next.

CometBFT exports no way to give it a log, or to recover in its gossip. `comet/unexported.go` reaches two private fields and four private methods, and must be read against each new version.

**Tests,** in `internal/world/engine/comet`. `TestABlockDatedAtTheEndOfTimeStopsNobody` and `TestAProposalAtWhichTheAppPanicsCostsItsTurn` crash the old code. `TestNothingInTheLogKeepsABuilderDownOrLosesItsLockedBlock` plants entries in the log.
The two in `extremes_test.go` put each type's extremes in each field of each message, block, head, commit and testimony, one field at a time, and have found nothing more. No test reaches the recover in gossip, since no input is known to panic there.
On real processes, the first reproduction now kills nobody, and the chain goes on.

**Cost.** Each block is decoded and validated twice, and encoded once more; we did not measure that. An invalid block now takes its round's timeout, as silence does.

**Not taken.** Dropping the whole log after a panic can leave a lock without its block, which is bug 8.
If some unknown message made the running consensus panic, its sender could do that again after each restart of the session, a second later.

**Attacked.** Someone who did not write it ran the first reproduction again on real processes, and nobody died. They also read CometBFT's handling of each message and of a block's time for another way to a panic or a halt, and found none.
