# Bug 972: the rollup declined a payment whose funding was final (closed)

**Found by** an independent test on real processes.

**How it showed.** A client spent as soon as a relay told the funding's fate as `included`. 38 of 40 such payments were declined.

**Cause.** The ledger caught up only with its own node's checkpoint. A relay tells fates on the builders' word, before that rises.

**Fix.** The ledger also catches up with the builder's latest batch, before it declines or gives a balance. That replaces the height that it learnt at its start. In the rerun none of 60 was declined.

**Cost.** Each balance and each decline takes a request to the builder. While the builder is out of reach, both are 503.

**Test.** `TestALedgerThatIsBehindTheBuilderDeclinesNothing` failed before.
