# Bug 135: a relay that had lost its disk let builders replace final batches

**Found by** a tester of the core.

**How it showed.** One relay of three was down for 16 s. Then everything stopped. The builder and a second relay came back on empty disks, with the stale one. The third kept its disk, and came 40 s later.
The builder voted at once, and served another batch as final at each height from 3 on. So it went with five relays and four builders.

**Cause.** [A survey](bug-01-witnesses.md) shares over a tenth of the jury with a batch's witnesses, and in a small jury that is one relay. That relay answered as if it knew, though it could tell that its disk was empty.

**Fix.** A relay that starts with no notice, or a damaged one, is *blank*. It says so under the tag of its pledge. It stays so until it pledges a notice that was sealed after its start, since no pledge that it has lost can be above that.
The mark is in one file with the notice, so a restart doesn't clear it. A blank relay witnesses like any other. A survey counts it in two cases:

- Every juror has answered, or is given up on. Waiting can then gain nothing.
- It is a launch: the builder knows of no batch, and no more than a tenth of the jury name one. That tenth may be hostile, and must not hold up a launch.

A relay that has just joined is blank too, for a block or two. Neither it nor a builder can tell its first start from a later one on an empty disk.

**Tests.** `TestAWitnessThatLostItsDiskCannotVouchThatTheChainHasNothingMore`, on real nodes, fails without the fix. `TestASurveyCountsAWipedRelayOnlyOnceNobodyIsLeftToWaitFor` and the three after it play the rules.
In the tester's two scripts the builders now wait, and no batch is replaced. So it is with one flipped bit in the notice's file. With one builder, the batches of which only one relay had pieces were then given up, which is [bug 26](bug-26-a-final-batch-is-gone.md). `conformance/run wiped-witness-first` plays the other.

**Cost.** One byte in each pledge. If builders must survey while some relay is away, and the rest make a quorum only with blank ones, the chain waits for that relay or for `--give-up-on-relays`. The status says so. That widens [bug 100](bug-100-most-relays-away.md).

**Attacked** by a tester who did not write it. The first case, with one flipped bit in place of the relay's lost disk, was played once on real processes. The builder waited, and then served the same batch.
Reading found no other way to end a survey too soon. But a blank relay can witness a second branch: [bug 162](bug-162-a-wiped-relay-witnesses-twice.md).

## A copy of files shows

The argument below takes an old disk for the same as a good one. That is false of a folder that `cp` or `tar` has put back: the file system says when it made a folder, and no such tool can set that.
So a relay saves that time with its notice. If the two differ at a start, it is blank, and [unsure](bug-162-a-wiped-relay-witnesses-twice.md).

`TestAWitnessOnACopyOfItsFolderCannotVouchThatTheChainHasNothingMore`, on real nodes, fails without that: the builder went on past a final batch.
It costs 31 bytes in `tip/value`, and a relay that is moved to another disk is blank for a block or two. The outside check and the lab put old files back into the same folders, so their relays still can't tell.

It shows nothing of a volume's snapshot, of files that are put back into the same folder, or where the file system keeps no such time, or off Linux.

## What stays open

Each has an expected failure. In both, builders have forgotten a final batch, and every relay that still has it is away.

- **A witness on an old disk that doesn't show** (`TestNoSurveyCountsARelayThatCannotTellThatItHasForgotten`). Take relays A, B and C. In one run the power fails, and C never comes back. In another, B and C witnessed more batches while A was down, B and the builders come back on copies from before that, and C is late.
  All that are up have the same disks in both. To wait in the second is to wait in the first, so one dead relay would halt the chain after every power cut, where a third may be dead.
- **A quorum on empty disks, with no sign of a chain** (`TestNoSurveyTakesAQuorumOfEmptyDisksForALaunch`). Those that are up have only genesis and their keys, as at a launch with one relay missing. The age of genesis doesn't tell, since a launch may come days after it.

**Tried, and not kept.** A launch that waits for every relay closes the second case: its expected failure no longer showed. But `TestAChainIsLaunchedByAQuorumUnlessOverATenthKnowOfABatch` then fails.
One relay of thousands that is late or hostile would hold up every launch, until operators had named it.

**Attacked** by a tester who did not write it. On real processes, three builders and three relays of four that came back on copied folders waited for the fourth relay and replaced nothing; put back into the same folder, they replaced final batches, as is listed as open. A network that was moved whole to copies went on at once, and one relay moved beside a dead one held up finality until that was removed. One run each.

**Left to try.** Only word from outside the disks can tell these runs apart. Operators could say that a start is a launch, or that a disk is a copy. Deleting a restored relay's folder `tip` says the second today, and makes it blank.
A fixed wait for the absent would make both rarer and close neither, and would lengthen every such restart.

## Closed

A launch now waits for every node, and so does a builder whose own disk is empty or in doubt: see [forgetting.md](../forgetting.md). `TestNoSurveyTakesAQuorumOfEmptyDisksForALaunch` passes. What is left needs the builders and the relay all on old disks that don't show, which is the edge of the fault model: `TestARelayOnAnOldDiskMisleadsOnlyABuilderOnAnOldDisk` has both sides.
