# Bug 863: a builder that knew its folder for a copy signed a second vote (closed)

**Found by** an independent test of the core, on real processes.

**How it showed.** A builder prevoted a block, and only one other builder logged that. With the other down, it was restored from `cp -a`, and prevoted nil in the same round. No fork followed.

**Cause.** Only the survey of the relays heard that the folder was a copy. The engine still trusted its record of votes.

**Fix.** A copy puts that record in doubt, as the guide said.

**Cost.** A builder that was moved to another disk waits for every other builder, if the chain needs its vote. That is [bug 55](bug-55-a-builder-in-doubt-waits.md).

**Test.** `TestABuilderOnACopyWaitsForEveryBuilder`.
