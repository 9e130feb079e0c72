# Bug 987: making the keys' folders writable can launch a second history (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A network ran with read-only folders for its keys, lost every node's folder, and waited. Once the keys' folders were writable, it began a second chain with no operator's word.

**Cause.** A builder took a missing launch mark for a launch whenever it could write one now.

**Fixed in part.** A builder that starts empty and can't write the mark notes that in `chain/origin`, and goes on waiting for `--renew` after the key's folder changes. So a true launch that began with a read-only folder needs `--renew` too.

**It needed no read-only folder.** Every disk was lost, and the keys came back from a safe without their marks. On real processes a final item became `never`, in 3 runs of 3.

**Fixed for a genesis that is over an hour old,** which now launches only on [the operator's word](../the-operators-word.md).

**Fixed for a genesis with no date,** which counts as old. Those are the networks with their own engine that 5d0383a8 made, and they were at risk for as long as they ran.

**What is left.** Within genesis's first hour, every input is as it was at the launch. [No design can tell the two apart](../the-operators-word.md#why-the-first-hour-stays) while a launch needs no word.
So no message or field closes it, only a rule: every launch needs the word, or no batch is final in that hour. An operator can have the first rule today, by launching over an hour after genesis was made.

**Tests.** `TestAKeysFolderThatBecomesWritableIsNoOperatorsWord`, `TestAGenesisWithNoDateLaunchesOnlyOnAWord`, `TestAnOldGenesisLaunchesOnlyOnAWordForThoseStarts` and `TestSlowClocksMakeNoOldGenesisNew`.
The last step of `TestANewGenesisLaunchesWithNoWord` is expected to fail.
