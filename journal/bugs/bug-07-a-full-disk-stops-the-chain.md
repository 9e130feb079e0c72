# Bug 7: a disk that was full for 3 s stopped the chain for good

**Found by** the review at 2efa78f.

**How it showed.** After one failed write, builders signed nothing more, and said nothing of it.

**Cause.** The buffer of CometBFT's log keeps its first error for ever, and CometBFT only logs that it can't sign. By reading, that log also panics, where nothing recovers, if the disk is full as it starts a new file.

**Fix.** The log is our own: `comet/wal.go`, over `store.WAL`. A height's entries are in memory, and in one file. After any error that file is written afresh, and takes the old one's name only when it is whole.
A signature waits until the log is durable. While a write fails, or has hung for as long as a block takes to be overdue, the builder's status and log say so.

**Tests.** `TestTheConsensusLogOutlivesAnErrorAndAPowerLossAtEveryStep`, in `internal/world/store`. `TestAnErrorAtAnyStepOfTheLogCostsOnlyTime` and `TestABuilderWhoseLogCannotBeWrittenSaysSoAndThenResumes`, in `internal/world/engine/comet`.
Those can't run on the old code, whose log used the real disk. `conformance/run builders-disks-full one-disk-was-full` failed on it, and now passes: the longest wait for a block that was owed was 2.1 s and 5.0 s.
The two in `comet` fail if the log keeps its first error, as CometBFT's did, if the file is not written afresh after one, or if a signature doesn't wait for the log.

**Cost.** A new format in `chain/consensus`. It keeps 32 heights, of 165 KB each with four builders and small blocks, where it kept up to 10 MB. The present height is in memory once more. We now depend on a private field of CometBFT's (bug 2).

**Attacked.** Someone who did not write it took the fix out in those three ways, and found that a disk which hung was reported only if a signature was waiting for it.
At the end of a height, in the sync that runs in the background, or while a proposal's batch was being stored, consensus stood still and the status said nothing. All of those are watched now.
`TestEachWriteAtWhichConsensusCanHangIsReported` failed in those three places.
