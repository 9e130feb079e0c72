# Bug 93: a hostile builder could fill another's consensus log

**How it showed.** It was suspected from reading. In a test, 2 MB of parts and forged votes made the log 2.2 MB longer. A builder's budget allows 32 MB/s, and a start loaded the whole height into memory.

**Cause.** CometBFT logs each message before it checks it.

**Fix.** The log of bug 7 keeps a message only once consensus has taken it. In a long halt it keeps all the votes, but only the blocks of the last four rounds, and those that are locked or endorsed.

**Tests.** `TestWhatConsensusRefusesIsNotLogged` and `TestALongHaltLeavesFewBlocksInTheLogAndAmongThemTheEndorsedOne`, in `internal/world/engine/comet`.

**Cost.** From the fifth round of a height on, the file may be written afresh in each round.
