# Bug 131: a builder stayed ready beside a dead prover

**Found by** a tester of the clients and connectors.

**How it showed.** A builder's prover died or hung while its pool was empty. It stayed ready for all of 35 s, with an empty pool and 404s for items that had been acknowledged.

**Cause.** Only a failed fold made a node not ready. A failed check was just tried again, and with nothing verified there was nothing to fold.

**Fix.** A builder is not ready once its peers' proofs have waited four ticks with no verdict on any. That covers a prover that hangs, too. It stays so until a verdict comes. A first version forgot the wait whenever the peer hung up, and on real processes was ready over half of the time.

**Test.** `TestABuilderThatCanCheckNoProofIsNotReadyThoughItHasNothingToFold`, in `internal/protocol/relay`, fails without it.

The first case no longer shows it.

**Cost.** A builder that is so short of CPU that it checks nothing for four ticks says 503 too.

**Attacked** by a tester who did not write it, on real processes. The first case no longer shows. But a builder that got the new items only from other builders still stayed ready: that is [bug 161](bug-161-exports-beside-a-dead-prover.md).
