# Bug 93: a hostile builder could fill another's consensus log

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** It was suspected from reading. In a test, 2 MB of parts and forged votes made the log 2.2 MB longer. A builder's budget allows 32 MB/s, and a start loaded the whole height into memory.

**Cause.** CometBFT logs each message before it checks it.

**Fix.** The log of bug 7 keeps a message only once consensus has taken it. In a long halt it keeps all the votes, but only the blocks of the last four rounds, and those that are locked or endorsed.

**Tests.** `TestWhatConsensusRefusesIsNotLogged` and `TestALongHaltLeavesFewBlocksInTheLogAndAmongThemTheEndorsedOne`, in `internal/world/engine/comet`.

**Cost.** From the fifth round of a height on, the file may be written afresh in each round.

**Attacked.** Someone who did not write it broke the rule for which blocks stay. A quorum's prevotes for no block unlock CometBFT, but not the signer. If another builder then told of a later endorsement,
the locked block left the log four rounds on, and a restart had a lock without its block, as in bug 8. The log now keeps the block of the latest lock, whatever CometBFT holds.
`TestAnEndorsementDoesNotCostTheLogTheBlockOfALock` failed without that. It costs at most one more block in the log.
