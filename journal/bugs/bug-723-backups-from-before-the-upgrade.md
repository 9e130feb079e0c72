# Bug 723: backups from before an upgrade still forked the chain

**Found by** [an independent test of the seats' fixes](../reviews/review-of-seats.md), on real processes, in two runs of two.

**How it showed.** Every folder of 594437d was copied, as the guide suggests before an upgrade. The network was upgraded, and later restored from those copies. Another batch became final at a height that had one.

**Cause.** The fix of [bug 613](bug-613-every-disk-from-a-backup.md) goes by `chain/origin`, which no older release wrote. A folder without it passed for intact.

**Fix.** A folder with a record of votes and no origin counts as a copy, until the chain has gone on. In a plain upgrade the relays have their own disks, which ends the survey as before.

**Tests.** The five tests `TestANetworkOfFormat…GoesOnFromBackupsAfterALongStop` had required the bug: that such a network goes on by itself. They now require it to wait, give the operator's word, and then assert what they did before. On real processes the builders now wait too.

**Cost.** An upgrade in which most relays also lose or move their folders needs the operator's word.

**Tried, and not kept.** At first a witnessed height with no votes counted too. But such a folder already has a rule of its own, and `TestABuilderWaitsForWhatItsDiskSaysIsWitnessedUntilItsOperatorGivesThatUp` halted.
