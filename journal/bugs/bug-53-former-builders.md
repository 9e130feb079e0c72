# Bug 53: former builders can mislead a node that has no checkpoint, and old evidence could not be judged

**Found by** the review at 2efa78f.

**How it showed.** A quorum of former builders can mislead a new or wiped node that has no checkpoint, while genesis is within the trusting period.
And once most builders had been replaced, `tidewater verify` could not judge a true file from before that: `conformance/run former-builders`.

**Cause.** A former quorum still has its keys, so its signatures show nothing. Only a hash in something that is believed does, and a wallet had no way to get the heads in between.

**Fix.** Builders serve heads, at `GET /v1/batches/{height}/heads`. `verify --heads-from` follows their hashes down from the next amendment, which the roster knows, and calls the file final or false. The builder need not be trusted.

**Tests.** `TestAWalletJudgesOldEvidenceByTheHeadsSinceThen`, with true and forged files and lying builders. On real processes `former-builders`, `former-builders-return` and `the-only-builder-is-replaced` now keep every promise (one run each).

**Attacked.** Someone who did not write it read `verify` for a way in which whoever serves the heads can have a false file pass, and found none. They are followed by hashes from an amendment that the roster vouches for, an answer's size is bounded, and
a source that lies or is silent gets only what leaving out the flag would. The endpoint had no test, and now has `TestHeadsAreServedDownwardsAsFarAsAGapOrTheLimit`. It stops at a batch that the builder lacks, so one that is lost has the effect of pruning.
The argument below was not refuted. Erased keys are of even less use than it says, since founders who mean to lie need not erase theirs.

**Cost.** About 232 bytes for each block between the file and the next amendment, 64 to a request: 2 MB for a day at the target.

**Still open.** A builder prunes a head with its batch. Where all have, `verify` says that it can't judge, and nothing false.

**No fix is possible for a node that has only genesis,** within the promises. Take two networks with one genesis. In one the founders are still the builders. In the other they have left, and send the node just what they would have sent in the first.
The node joins both or neither. `TestANodeWithOnlyGenesisTakesNoFalsePastFromAFormerQuorum` is expected to fail.

- **To join neither** is to need a checkpoint at every wipe. But a node that comes back with an empty disk must be ready in 10 s, with no operator. Those who prefer safety have it from a short `--trusting-period`.
  "A checkpoint once the builders have changed" is no way out, since that they have is what it isn't told.
- **Keys that evolve and are erased** would stop founders from sending the same. But a builder must also vote again after it has come back with an empty or an old disk, from nothing but what its operator gave it at first.
  Whoever has that can do the same in a false history. To erase it is to need a change of the roster at each wipe, and a halt for good if a third are wiped together.

**Tried, and not kept.** A node that hears both histories stops, where it now keeps the first. The other history shows as an amendment that its own builders signed, and that is not in its chain. But so does a [replaced branch](bug-94-unwitnessed-branch.md).
On the stage, one peer with a replaced amendment stopped a relay that was on the true chain, for good. And it is no help to a node that hears only the false history.

**Nor can a builder with a bounded disk judge all old evidence.** A file says nothing of later blocks, so what links it to a believed head must be kept by somebody, and grows with the chain.
A builder with `--keep-batches 0` keeps that today. To keep only the heads would be cheaper, at 730 MB a year, but as unbounded; and those who were builders at the time are the ones who have left.

**Left to try.** Nothing.

## Closed

**Old evidence.** Builders now [keep every head](../heads.md), so any of them can supply the way down.

**Two histories.** A node that started with no checkpoint and no witnessed batch reads the amendments of any peer whose chain does not fit its own. If that history has parted from its own, and changed the builders, it stops and asks for a checkpoint, after a restart too.
`TestANewNodeThatHearsTwoHistoriesAsksForACheckpoint` and `TestANewNodeThatHasHeardTwoHistoriesStopsUntilItHasACheckpoint` fail without that.

The earlier trial let one replaced amendment stop any relay. Three conditions narrow that, and `TestNoOtherHistoryStopsANodeThatCouldNotHaveBeenMisledByIt` plays each.

| condition | without it |
| --- | --- |
| The node is new, for its first ten minutes | Former builders could backdate an amendment, and stop every node that had run since the launch. |
| The other history changes builders | A replaced removal of a relay would stop a node. |
| It did so before the node started | So would a replaced change of builders during a launch. |

It reads from the first amendment because the forgers can make as many as the true chain has. The node then never pulls one in the usual way, and only finds the true notices false. So it blames nobody for those until it has read their amendments.
It also holds back its own notices meanwhile, or the honest peer would ban it for the forgery first.

**Cost.** Former builders can stall a new node that has no checkpoint. A peer that is far behind sends it every amendment once.

**What is left** is the edge of the fault model: a new node that hears no honest peer for ten minutes, or restarts before it does. `TestAFormerQuorumMisleadsOnlyANodeThatHasNothingButGenesis` has both sides.
