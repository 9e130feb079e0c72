# Bug 913: a relay told final fates on the word of builders that it had no reason to trust (closed)

**Found by** an independent check of a record against the promises, on real processes.

**How it showed.** A relay came back after its trusting period, and met only former builders. Its status said that it needed a checkpoint, but `/v1/fates` gave a final `never` for a paid item, and a final `included` for a forged one.
A relay that was below its checkpoint, or had met a fork, told the other branch's fates in the same way.

**Cause.** Stories end only on what the relay's own tally takes as witnessed. A fate needed just the MACs of a quorum of the builders in the relay's roster, however stale that was.

**Fix.** While `Follower.NotReady` says that the relay can't tell what is final, it takes no builder's word of a fate, and answers 503. It still tells the endings that it already had.

**Cost.** A restarted relay tells no new fate until it has a notice as high as the last that it knew to be final.

**A wrong guess.** Dropping denials from below the checkpoint, as searches do, would have dropped them all: a denial of fates names no height.

**Test.** `TestARelayThatCannotTellWhatIsFinalTakesNoBuildersWordOfAFate` fails without the fix, in all three cases.

## The seconds before the alarm

[A later test](../reviews/review-of-handing-on-and-older-fixes.md) on real processes found that a relay with the old branch's disk or checkpoint told the new branch's `never` for about 2.4 s, before it reported the fork.
It pulls notices from the top, and raises the alarm only when it has got down to its own batch, or at the tick after it hears the builders' marks.

**Fix.** It takes no fate until hashes lead from that batch to its tip, or the batch's child is too old to pull. It drops each denial whose witnessed mark is below that batch, or contradicts what it takes as witnessed.

**Cost.** A restarted relay tells no new fate until it has pulled the notices that it missed. A fork below the notices that it pulls shows here no more than it does to the alarm.

**Tests.** `TestARelayTellsNoFateOfAnotherBranchThanItsCheckpoints` and `TestARelayTakesNoFateFromBuildersWhoseMarksItsCheckpointExcludes` fail without the fix.
