# Bug 23: one hostile turn made every honest turn fail

**Found by** the review at 2efa78f.

**How it showed.** Four hostile builders of thirteen showed a quorum's prevotes to one honest builder alone, the one whose turn was last, and then kept quiet. The next block came after 97 s and 12 rounds.

**Cause.** That builder was locked, so every other block was a vote short. CometBFT proposes a block again only if it saw the quorum during that very round, and gossips no older round's votes.

**Fix.** Once a round is lost, a builder that has a block with a quorum's prevotes sends both to the next proposer, on the new service `chain-endorsement`. That one checks them, proposes the latest such block, and sends the prevotes to all.
The block goes too, since hostile builders choose who has seen it. Locks and votes are as they were.

**Tests.** `TestALockThatOneBuilderWasShownFailsNoFurtherTurns`, `TestAnEndorsementNeedsAQuorumForThatVeryBlock`. The first case now takes 5 s and 2 rounds, in both runs in which the trick's timing worked.

**Cost.** Nothing while no round fails after a quorum's prevotes. Otherwise each builder that knows sends one other the block and about 90 KB, with 40 builders, in each round; and the proposer sends each builder the 90 KB.

**A lock that came late** lost the next round too, since nobody could have known before its proposal. Now a builder with no lock at that height precommits no block if over a third have announced a later round (`comet/late.go`).
One of those is honest, so hostile builders can't bring it about alone. `TestALockThatComesLateFailsNoHonestTurn` took two rounds, and takes one. The cost is that such a builder's precommit can no longer decide the old round.

**That left a gap.** If the builder locked before that word had reached it, or had an older lock, the next round was lost as before.
So each hostile turn could still cost two, and it took fewer in a row than in [bug 92](bug-92-seats-picked-for-one-height.md) to pass the bound between blocks.

**Attacked.** By reading only, for an endorsement that is replayed, is of a later round, or names a block that nobody can supply. No halt was found. Its first test passed five runs under the race detector, two of them on two cores.

**Attacked** by a tester who did not write it. The late lock was only read, and no way was found for it to split the chain or halt it. In two runs of four minutes on real processes, builders were paused and killed in ones and twos, and the chain always went on; whether a lock came late in them is not known.

**Tried, and not kept.** After a lost round the proposer waited for 400 ms, two round trips, so that any lock would reach it first. In virtual time the marked test still lost the second turn, in five runs of five.
A hostile builder chooses when to show its prevote, so it shows it after any fixed wait. To let the locked builder vote for the new block instead is unsafe: its precommit may be part of a commit.

**Attacked** by a tester who did not write it. In two runs of 100 s on real processes, with four builders and with seven, all builders were paused, slowed, cut one way and killed at random. The chain made few blocks meanwhile, so that items expired, but went on within about 4 s of the last fault, and no two batches shared a height. No builder was hostile, and whether a lock came late is not known; the code for late locks was read, and nothing was found.

## It was a loss

`TestLocksInEverySecondTurnOutlastNoDefaultLife` showed it with real engines in virtual time, at round trips of 200 ms. The hostile builders have every second turn of one height.
In each they keep another honest builder waiting for segments, within its timeout, until the next proposer has proposed. The trick worked in every turn. One run each, of which the first three came before the fix of [bug 1520](bug-1520-a-decoy-holds-a-proposer.md):

| hostile builders | blocks are apart by | rounds | an item waits for any block |
| --- | --- | --- | --- |
| 4 of 13 | 10 s | 9 | 75 s |
| 7 of 22 | 4 s | 15 | **132 s** |
| 7 of 22 | 1 s | 15 | **113 s** |
| 8 of 25 | 1 s | 17 | **134 s** |

No attacker on real processes does this. [The budget for a streak of turns](../a-streak-of-turns.md) has no time for an honest round that fails after each hostile one: about 3 s each, with blocks 10 s apart.
Worse, the lost honest rounds count among a height's first third, after which no round is limited.

## The cure

**The missing invariant:** the last moment for a lock must come a round trip before the next proposal. It came half a round trip after it, since the word that stopped a lock was that of the next round.
But there is earlier word. A proposer leaves a round only on a quorum's precommits, of which over a third are honest builders', and were sent to all. If one of those is for a block, its builder can tell of the lock. If none is, they show everybody that the round is lost.

1. **No builder locks once over a third have precommitted no block.** It counts them as they arrive, even while it checks a block. An older lock is no longer an exception, since the signer keeps that lock. The test is made again after the batch is stored, which can take long.
2. **A locked builder tells the next proposer once that one holds a quorum's precommits,** which its holding shows. Hostile builders can give theirs to the proposer alone. It also tells the present proposer, if the round before ended between two looks.
3. **The next proposer waits for a round trip after that quorum,** even if the budget has cut the wait for precommits. It does not wait after a quorum's prevotes for no block, so a dead builder's turn costs what it did.

There is no new message, nothing stored changes, and what a lock forbids is as it was. The budget is unchanged too: the wait is the proposer's alone, and comes out of its own round.

With real engines in virtual time, at round trips of 200 ms, the item behind 8 hostile builders of 25 now waits for **7 s and 2 rounds,** where it waited for 134 s and 17.
That attacker now locks nobody, so two tests have better ones, with 7 builders, and with the budget both whole and spent.
`TestNoMomentForALockFailsTheNextTurn` releases the victim at seven moments around the others' precommits, with blocks 1 s and 10 s apart. `TestAProposerThatLeavesARoundAloneHearsOfItsLock` shows the hostile precommits only to the proposer.

| left out | cases that lose an honest turn, of 30 |
| --- | --- |
| nothing | 0 |
| the count of part 1 | 1 |
| the holding of part 2 | 2 |
| part 3 | 3 |

No test has an older lock, a slow store, or a round that ends between two looks.

**Options that lost, on paper.**

- *Release a lock on a quorum's precommits for no block.* That is safe, since such a round decided nothing. But hostile builders need only precommit the block, and there is no such quorum.
- *Wait until a quorum has announced the round, and a round trip more.* That is about 1 s, for which 40 builders with blocks 10 s apart have no room.
- *Limit twice as many rounds.* By arithmetic that leaves about 130 s for 40 builders.

**What is not known.** No attacker on real processes does any of this. The proposer's wait allows 0.1 s beyond the round trip, and 2.5 ms for each part of the block, and is at most 0.7 s.
A line that takes longer over the prevotes and the block can still lose the next turn, once the budget is spent or if the usual wait for precommits is as short. The tests' blocks are empty, and their lines have no limit.


## The cure is partial

[A review](../reviews/review-of-late-locks.md) opened the bug again. The tests above had two flaws.

- Endorsements arrived at once, since the tests delayed only consensus streams. A real endorsement opens a connection, which by reading takes three round trips: TCP, TLS and the hellos. The proposer waits for one.
- Every honest builder prevoted for the hostile block. So the victim's own prevote showed everybody the quorum, and no endorsement was needed.

Now the attacker can keep the segments from one voter. These are real engines in virtual time, at round trips of 200 ms, one run each. Only endorsements have the handshake and the limited line.

| builders | blocks are apart by | proof | line | handshake | rounds | an item waits |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 1 s | usual | no limit | no | 2 | 6 s |
| 25 | 1 s | 512 KiB | 25 Mbit/s | no | 2 | 6 s |
| 25 | 1 s | 512 KiB | 5 Mbit/s | no | 6 | 31 s |
| 25 | 1 s | usual | no limit | yes | 6 | 32 s |
| 22 | 4 s | 512 KiB | 5 Mbit/s | yes | 6 | 37 s |
| 22 | 10 s | usual | no limit | yes | 2 | 16 s |
| 22 | 10 s | 512 KiB | 25 Mbit/s | yes | 6 | 52 s |
| 34 | 10 s | 512 KiB | 5 Mbit/s | yes | 4 | 33 s |
| 40 | 10 s | 512 KiB | 25 Mbit/s | yes | 2 | 21 s |

The attack probably ends in the sixth round because the wait for precommits has grown by then. A spent budget cuts that wait.
With the budget of 22 builders spent by hand, it took 10 rounds: 27 s with blocks 1 s apart, and 54 s with blocks 10 s apart. No run passed 110 s, but no attacker was tried that first spends the budget by stalling.
`TestALockThatMustBeDialledThroughFailsNoHonestTurn` has the mark. The likely cure is to send the prevotes on the consensus stream, which is open already, and the block only to a proposer that lacks it.
