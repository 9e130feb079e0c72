# Bug 733: `/syncz` passes though a bit of a batch has flipped (open in part)

**Found** in the fix of [bug 620](bug-620-syncz-passes-without-batches.md). [An independent test](../reviews/review-of-storage.md) showed it on real processes.

**How it shows.** One bit of an old batch is flipped, and the file keeps its size and date. 25 s later `/syncz` passes, and the batch is still damaged. If the date changes, the batch is mended.
A builder that passes is promised to have every batch. A batch is lost if this has happened at all the other builders, its pieces are gone, and the operator wipes the last good copy.

**Cause.** A review reads a file only if its size or date has changed.

**Fix.** A builder reads all its batches and notices in turn, for 200 ms in every 10 s, and mends what it finds damaged. So the damage lasts for one round at most, where it used to last until somebody asked for the batch.
A folder that can be read in 200 ms has a round of 10 s. By arithmetic, 60 GB on a disk of 500 MB/s have one of 100 minutes.

**Cost.** Up to a fiftieth of one core and of the disk's time, and one batch in memory. It was not measured at full size.

**What is left, and why.** The probe can pass during that round. Damage that changes no size or date shows only to a read, so an exact probe must read every byte after it is asked.
It has 2 s to answer, and may have 60 GB to read. To fail until a round has ended would not be exact either, since a file can be damaged after its turn.

**Tests.** `TestABuilderMendsABitThatFlippedUnseen` fails without the fix. `TestAReviewFindsABitThatFlippedUnseen` is what is left, and is expected to fail.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. No probe can be exact within 2 s. But the last objection proves too much, since a file can also be damaged just after an exact answer.
An operator needs only that every batch was read after the decision to wipe. A builder could read them all at full speed when its owner asks, and fail the probe meanwhile: two minutes for those 60 GB. That is left to try.

**That is now built.** A probe with the header `Tidewater-Read-Within` fails until a whole round has begun within so many seconds, and `deploy/roll.sh` asks for one since its own start.
Meanwhile reading takes a fifth of the time: ten minutes for those 60 GB, by arithmetic. Anybody may ask, so a stranger can cost a builder that fifth, but fails nobody else's probe. A rollout begins up to 10 s later even with few batches.
`TestAProbeThatAsksForAFreshReadPassesNoFlippedBit` fails without it. A plain probe is as before, since a readiness check can't wait for a round. Nor does a read bypass the kernel's cache.

**A wipe by hand** still went by the plain probe. The guide's rule now asks for a fresh read, and `deploy/roll.sh --wait` waits for one. `TestTheGuidesStepBeforeAWipeByHandWaitsForAFreshRead` runs the guide's own command.
What a plain probe can miss is an edge of the fault model.

**A leave** went by no fresh read either. On real processes, one bit of a batch was flipped at all three builders that stay, and the relays' pieces were deleted. The fourth builder's leave was granted and `roster submit` succeeded, with the only good copy in the leaver's folder.
The guide now asks for `deploy/roll.sh --wait` first. With that step, all three mended the batch from the leaver.
