# Bug 858: the example rollup declined funded payments while its ledger was behind (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** The builder that served its batches was killed. For 15 s, relays declined a payment whose funding they had told as final.

**Cause.** The ledger went only by the age of its last batch.

**Fix.** Before it declines an item or tells a balance, it must have executed all that its own node knows to be final.

**Cost.** One request for the node's status for each such answer.

**Test.** `TestALedgerThatIsBehindItsOwnNodeDeclinesNothing`.
