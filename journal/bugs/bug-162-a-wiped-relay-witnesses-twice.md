# Bug 162: a relay that has lost its disk helps to witness a second branch

**Found by** a tester of the fixes of bugs 135 and 141.

**How it showed.** Of three relays and four builders, relay A and one builder had a batch 5 that was not witnessed, and were cut off. Two other builders came back on old disks, and the rest replaced it, as in [bug 94](bug-94-unwitnessed-branch.md). Relays B and C witnessed theirs.
B then came back on an empty disk, on A's side of the cut, and pledged the first. Both were served as final at once, with no alarm: two runs of two. With its disk, B refused.

**Cause.** Two quorums of witnesses share over a tenth of the jury, which in a small one is one relay. It must refuse the second branch, and has forgotten the first. It says that it is [blank](bug-135-a-witness-that-has-forgotten.md), but only a survey heeded that.
The other order showed too, in one run of one: B witnessed the older branch, lost its disk, and joined the one that went on. A fresh notice then ends its blankness.

**Fix.** Such a relay is *unsure*, and says so under its pledge's tag, with a height that no lost pledge can be above. That is the first notice that was sealed after its start.
A builder counts a quorum only if so many of it are sure that an honest one of them is in every other quorum, or if every juror has pledged, so that there is nobody to wait for.
The relay is sure again once that height is witnessed, since that batch's witnesses then refuse any rival for it. The height is in one file with its notice.

Every relay starts on an empty disk at a launch. So one that was up when batch 1 was sealed is sure from the start, and a quorum still launches a chain with no delay.

**Tests.** `TestAWipedRelayWitnessesNothingWhileAnotherMayKnowBetter`, on real nodes, fails without the fix. `TestAWitnessThatLostItsDiskHelpsToWitnessNoOtherBranch`, which was expected to fail, now plays both orders and a restart.
On real processes, once in each order, the second batch was not served in 80 s, nor in 60 s more after the relay of the second order was restarted.

**Cost.** With three relays, one away and one wiped, nothing more is final until the first returns, is removed, or is given up on. The chain itself goes on. A relay that joins counts as wiped, until a block or two are witnessed without it.
So does one that restarts at the launch before it has saved batch 1, though it has its disk. With a bare quorum, nothing was then witnessed in 50 s (one run); `TestABareQuorumLaunchesAChainThoughOneRestartsAsItBegins` plays the count, and is expected to fail.
Such a relay could save the time of its first start, and go by that. It has not been built.
That widens [bug 100](bug-100-most-relays-away.md). An unsure pledge has up to ten more bytes, and the tag has changed. No alarm says that a relay is unsure.

## What stays open

- **An old disk that doesn't show.** The relay takes itself for sure: `TestAWitnessOnAnOldDiskHelpsToWitnessNoOtherBranch`. To make every start unsure would stop finality at each restart beside one dead relay of three. See [bug 135](bug-135-a-witness-that-has-forgotten.md).
- **Every honest witness of the first branch loses its disk.** All then pledge the second: `TestNoOtherBranchIsWitnessedThoughEveryWitnessLostItsDisk`. A builder that has served the first is cut off, and looks like a dead one.
- A relay that starts on an empty disk before its branch's batch 1 is sealed, or within four ticks after, takes that for the launch. That is the second case of bug 135.

**Attacked** by a tester who did not write it. On real processes, launches with two relays of three in four orders were witnessed within 5 s, and minutes of wiped, moved and restarted relays beside pausing builders brought no halt and no second final batch. A relay of such a launch that was killed just before batch 1, and came back 4 s later, left nothing final in the 50 s that were watched while the third stayed away: one run. The first case was not played again, and reading found no way to a second final batch but those that are listed as open.

**Left to try.** Where it takes all relays, builders could wait for all builders too. That would close the second case only while the one that served the first branch is honest and has its disk, and a hostile one could make each such wait last. It has not been built.

## Closed

Unsure pledges now count only if every builder has applied the same batch, and no relay is sure for having been at the launch: see [forgetting.md](../forgetting.md). `TestNoOtherBranchIsWitnessedThoughEveryWitnessLostItsDisk` passes. An old disk that doesn't show is the edge of the fault model: `TestAWitnessOnAnOldDiskThatDoesNotShowWitnessesBothBranches`.
