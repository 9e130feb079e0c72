# Bug 173: a builder called an item of a lost batch pending, once it was sent again

**Found by** a tester of the clients.

**How it showed.** Final batches were lost, as in bug 26. A builder rightly said 503 of one's item, until its client sent it to another relay. Then it said `covered`, until the next block.

**Cause.** That an item is in the pool was taken to show that no batch has it. A second copy shows nothing.

**Fix.** A builder with a hole in its history calls an item pending only if its ledger rules out the lost batches, by their tags or their expiries. The pool's list goes by the tags too.

**Test.** `TestABuilderCallsNoSecondCopyOfALostBatchsItemPending`, in `internal/node`, fails without it. The first case no longer shows on real processes.

**Cost.** Where the tags are lost too, the items that the chain bars are 503 at builders. Their relays still tell of them.

**Attacked** by a tester who did not write it. The first case was played again on real processes: the builder said 503 of six resent items of lost batches at every probe (one run). A loss of the tags too was not run.
