# Bug 23: one hostile turn made every honest turn fail (open in part)

**Found by** the review at 2efa78f.

**How it showed.** Four hostile builders of thirteen showed a quorum's prevotes to one honest builder alone, the one whose turn was last, and then kept quiet. The next block came after 97 s and 12 rounds.

**Cause.** That builder was locked, so every other block was a vote short. CometBFT proposes a block again only if it saw the quorum during that very round, and gossips no older round's votes.

**Fix.** Once a round is lost, a builder that has a block with a quorum's prevotes sends both to the next proposer, on the new service `chain-endorsement`. That one checks them, proposes the latest such block, and sends the prevotes to all.
The block goes too, since hostile builders choose who has seen it. Locks and votes are as they were.

**Tests.** `TestALockThatOneBuilderWasShownFailsNoFurtherTurns`, `TestAnEndorsementNeedsAQuorumForThatVeryBlock`. The first case now takes 5 s and 2 rounds, in both runs in which the trick's timing worked.

**Cost.** Nothing while no round fails after a quorum's prevotes. Otherwise each builder that knows sends one other the block and about 90 KB, with 40 builders, in each round; and the proposer sends each builder the 90 KB.

**A lock that came late** lost the next round too, since nobody could have known before its proposal. Now a builder with no lock at that height precommits no block if over a third have announced a later round (`comet/late.go`).
One of those is honest, so hostile builders can't bring it about alone. `TestALockThatComesLateFailsNoHonestTurn` took two rounds, and takes one. The cost is that such a builder's precommit can no longer decide the old round.

**Still open.** If the builder locks before that word has reached it, or has an older lock, the next round is lost as before.
So each hostile turn can still cost two, and it takes fewer in a row than in [bug 92](bug-92-seats-picked-for-one-height.md) to pass the bound between blocks. `TestALockThatComesBeforeWordOfTheNextRoundFailsNoHonestTurn` is expected to fail. It shows the lost turn among four builders, who stay within that bound; no run has passed it.

**Attacked.** By reading only, for an endorsement that is replayed, is of a later round, or names a block that nobody can supply. No halt was found. Its first test passed five runs under the race detector, two of them on two cores.

**Attacked** by a tester who did not write it. The late lock was only read, and no way was found for it to split the chain or halt it. In two runs of four minutes on real processes, builders were paused and killed in ones and twos, and the chain always went on; whether a lock came late in them is not known.

**Tried, and not kept.** After a lost round the proposer waited for 400 ms, two round trips, so that any lock would reach it first. In virtual time the marked test still lost the second turn, in five runs of five.
A hostile builder chooses when to show its prevote, so it shows it after any fixed wait. To let the locked builder vote for the new block instead is unsafe: its precommit may be part of a commit.

**Attacked** by a tester who did not write it. In two runs of 100 s on real processes, with four builders and with seven, all builders were paused, slowed, cut one way and killed at random. The chain made few blocks meanwhile, so that items expired, but went on within about 4 s of the last fault, and no two batches shared a height. No builder was hostile, and whether a lock came late is not known; the code for late locks was read, and nothing was found.


**It is a loss,** and `TestLocksInEverySecondTurnOutlastNoDefaultLife` shows it with real engines in virtual time, at round trips of 200 ms. The hostile builders have every second turn of one height.
In each they keep another honest builder waiting for segments, within its timeout, until the next proposer has proposed. The trick worked in every turn. One run each, of which the first three came before the fix of [bug 1520](bug-1520-a-decoy-holds-a-proposer.md):

| hostile builders | blocks are apart by | rounds | an item waits for any block |
| --- | --- | --- | --- |
| 4 of 13 | 10 s | 9 | 75 s |
| 7 of 22 | 4 s | 15 | **132 s** |
| 7 of 22 | 1 s | 15 | **113 s** |
| 8 of 25 | 1 s | 17 | **134 s** |

No attacker on real processes does this. [The budget for a streak of turns](../a-streak-of-turns.md) has no time for an honest round that fails after each hostile one: about 3 s each, with blocks 10 s apart.
Worse, the lost honest rounds count among a height's first third, after which no round is limited.

**Left to try.** A proposer could wait until a quorum has announced its round, and for one round trip more. Every honest builder has then heard that the round before is over, and abstains, or has sent its precommit.
A precommit for a block would tell the proposer to wait for the endorsement. A builder with an older lock would have to be able to abstain too.

That wait would be about 1 s, and the budget of 40 builders with blocks 10 s apart has no room for it in each hostile turn.
A cheaper step is to go on limiting rounds, up to twice as many, at a height whose lost rounds have a precommit for a block. Most of the time above is in rounds with no limit. By arithmetic that leaves about 130 s for 40 builders, so it is no cure. Neither was built.
