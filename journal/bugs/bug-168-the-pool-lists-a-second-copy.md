# Bug 168: the pool listed a final item as pending, if it had been sent again

**Found by** the keeper of the list of promises, with a checker of their own.

**How it showed.** An item was final, and its wallet sent it to another relay. Every builder then listed it in `/v1/pool` until the next batch, while its story there said `included`.

**Cause.** A second copy is carried like any item, and the pool left out only what had expired.

**Fix.** It also leaves out what the chain's ledger has.

**Test.** `TestThePoolListsNoSecondCopyOfAnIncludedItem`, in `internal/node`, fails without it. The first case no longer shows on real processes.

**Cost.** One look in the ledger for each item that is listed. A list waits while a batch is being applied.

**Attacked** by a tester who did not write it. On real processes, with items sent twice, in calm and through halts, no builder listed an item as pending after it had listed it as included (six runs). The binary from before the fix did so over a thousand times in each of three runs.
