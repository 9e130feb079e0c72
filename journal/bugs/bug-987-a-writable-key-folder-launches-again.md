# Bug 987: making the keys' folders writable can launch a second history (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A network ran with read-only folders for its keys, lost every node's folder, and waited. Once the keys' folders were writable, it began a second chain with no operator's word.

**Cause.** A builder took a missing launch mark for a launch whenever it could write one now.

**Fixed in part.** A builder that starts empty and can't write the mark notes that in `chain/origin`, and goes on waiting for `--renew` after the key's folder changes. So a true launch that began with a read-only folder needs `--renew` too.

**It needed no read-only folder.** Every disk was lost, and the keys came back from a safe without their marks. On real processes a final item became `never`, in 3 runs of 3.

**Fixed for a genesis that is over an hour old,** which now launches only on [the operator's word](../the-operators-word.md).

**What is left.** Within genesis's first hour, or with a genesis that has no date, every input is as it was at the launch. [No design can tell the two apart](../the-operators-word.md#why-the-first-hour-stays) while a launch needs no word.

**Tests.** `TestAKeysFolderThatBecomesWritableIsNoOperatorsWord`, `TestAnOldGenesisLaunchesOnlyOnAWordForThoseStarts` and `TestSlowClocksMakeNoOldGenesisNew`.
The last steps of the first, whose genesis has no date, and of `TestANewGenesisLaunchesWithNoWord` are expected to fail.
