# Bug 867: an embedded network had no way to give up on a dead node (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With one relay gone and the sequencer wiped, the rollup made no block. Its status named a setting that only stock nodes had.

**Cause.** `embed.Config` lacked it.

**Fix.** It has `GiveUpOn` and `GiveUpOnRelays`. The rollup has flags for those, and for a checkpoint.

**Cost.** None.

**Test.** `TestAChainGoesOnWithoutARelayThatIsGivenUp`.
