# Bug 199: builders voted below their checkpoint

**Found by** a tester of the operator's tools.

**How it showed.** Three builders and three relays, of four each, lost their disks. The builders were started with a `--checkpoint` of height 12, and the two intact nodes came 30 s late.
The builders voted from height 1, and said 404 of batch 12 and of its items. Relays said 404 too, with a checkpoint or without. Final batches were replaced, and on snapshots a final story changed its height. That was four runs of four.

**Cause.** The faults are those of [bug 135](bug-135-a-witness-that-has-forgotten.md), which only word from outside the disks can tell from a launch. The node had that word, but used it only to judge its peers' heads. Nothing compared its own tip with it, or with `roster/witnessed`.

**Fix.** *A node that has been told that the chain reached a height neither votes nor denies anything until it has a notice as high.* `Follower.Short` says so.
The node is then not ready, and a builder signs nothing, ends no survey, and tells the others that it is surveying. A relay takes no denial that goes through a lower height.

Only the height counts, and a notice is enough. So the wait ends if the batches are lost, or if the chain has passed a replaced batch that `--renew` named, and a checkpoint that stays in the settings costs nothing.
The newest head that a node believes (`roster/checkpoint`) holds nothing up, since it may be unwitnessed and rightly replaced.

**Tests.** These fail without it: `TestABuilderNeitherVotesNorDeniesBelowItsCheckpoint`, `TestABuilderWaitsForWhatItsDiskSaysIsWitnessedUntilItsOperatorGivesThatUp` and `TestARelayNeitherAcceptsNorDeniesBelowItsCheckpoint`.
`TestABuilderBelowItsCheckpointEndsNoSurveyAndTellsTheOthersSo` covers the Beat.
The first case was played again on real processes, once in each of its three forms. Builders said 503 until the intact nodes were back, then served the batches unchanged, and the chain went on.

**Cost.** A node that waits accepts no item, and serves not even the lower batches that it has. If no notice as high is left, it waits until its operator [gives those batches up](../../docs/operations.md#checkpoints).

**What it doesn't cover.** Batches above the checkpoint, and a quorum of builders that have none if a quorum of the relays have none either, are still bug 135. So is a node that is started again without the setting before it has caught up.

**A tester of the fix found a gap.** With the checkpoint only at the relays, those still pledged their lower tips, and builders made a rival: 2 runs of 2, on real processes. A relay that is below its checkpoint now pledges nothing.
`TestRelaysBelowTheirCheckpointsConfirmNoSurvey` fails without that.

**Attacked** by a tester who did not write it. On real processes, with a checkpoint at the builders or at every node, builders on empty disks or snapshots said 503 until the intact nodes were back, and then served the batches unchanged (three runs); one intact relay was enough to end the wait, and the guide's way to give up worked (once each). With the checkpoint only at the relays, they still confirmed the builders' survey, and the builders denied final batches and made a rival: two runs of two. Once such a relay pledged nothing, that case gave only 503, in three runs.
