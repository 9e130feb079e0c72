# Bug 1090: a builder that had found a fork was ready for two minutes (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One of four builders came back on the disk of a shorter final chain. It answered 503 for batches, but had no alarm and no checkpoint, and was ready, for 122 s. The steps for a fork would take it for a builder of the other chain, and empty its folder.

**Cause.** The alarm waited for the builder's tally to have a witnessed notice of the other branch. Since the fix of [bug 985](bug-985-a-fork-costs-the-last-decided-batches.md), the keeper stops before it overwrites the builder's own batches, so the tally got no such notice.

**Fix.** The alarm also comes when a quorum of the builders name as witnessed a head that hashes show not to descend from the builder's own witnessed batch. The keeper is unchanged. On real processes the alarm came in about 1 s in five runs of five.

**Cost.** None known. Without a quorum on the other branch, this rule raises no alarm.

**Test.** `TestABuilderThatMeetsAForkKeepsItsBatchesAboveTheFirmOne` checks which heads count as the other branch's. The alarm itself was checked only on real processes.
