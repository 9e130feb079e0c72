# Bug 170: a builder deleted its witnessed batches for a rival

**Found by** a tester of the core.

**How it showed.** One builder had served two batches as final, and the other three ran a rival that was never witnessed. When the cut healed, the first stored the rival's later batches above its own, and raised the alarm.
At its next start it deleted both final batches as damaged. So operators who kept its chain, as the guide says, got the rival back, and nothing was served again.

**Cause.** A builder takes up a higher tip before it knows what leads there. At a start it went down from the highest notice on its disk, and deleted whatever the one above did not name.

**Fix.** Going down stops at the batch that it knows to be witnessed, and deletes nothing there. And a builder that starts with two branches on its disk first sets aside all above the end of its own.

**Tests.** `TestNoHeadMakesABuilderDeleteABatchThatItKnowsToBeWitnessed`, in `internal/world/engine/validator`, and `TestABuilderStartsFromItsWitnessedBatchesAndNotFromARivalAboveThem`, in `internal/node`. Both failed before.
In the first case, on real processes, the guide's remedy now has every builder serve the first batch again, and a plain restart deletes nothing.
A tester of the operator's tools found it too, after a fork with both branches witnessed. In that case as well, operators can now keep the shorter chain.

**Cost.** A start reads the notices above the witnessed one. A builder that had been going over to the true chain when it stopped begins that again.

**Attacked** by a tester who did not write it. On real processes, after two branches had both been witnessed, the guide's remedy kept the shorter one: its builder set the rival's batches aside, and all four then served the chosen batches (one run). The relay that had witnessed the shorter one raised no alarm, which is bug 194; after that fix it did, and the remedy worked again.
