# One budget for a whole streak of turns

**The problem** is [bug 1130](bugs/bug-1130-first-turns-in-a-row.md). [The budget](a-budget-for-turns.md) bounded one height. A minority that let its own blocks through got a new budget and a whole interval with each, and several turns for each seat.
Thirteen builders of 40 kept an item out for 281 s. Beside that, each turn of a dead builder cost a whole timeout, which is longer than a block of 1 s.

## The design

Nothing in it needs agreement, so it has no new message, and changes neither the order of turns nor anything that is stored.

1. **The budget goes on from height to height,** from the last block of which nothing that it owed is still in the builder's pool. Those heights are a *streak*. `chain.Budget` has the arithmetic, for the engine and the simulator alike.
2. **Each builder has one round set aside in a streak.** A second turn is paid from the slack, and is skipped once that is spent. So it no longer matters that the order repeats builders.
3. **The second block in a row that passes over an item earns no whole interval,** and the first earns one only out of the slack. The next height begins one least round after the last began: 5.2 s, where the interval is 10 s.
4. **Once one builder has begun a height, all do.** CometBFT already announces each step. That is what lets part 3 be each builder's own timer: an honest proposer hears that a voter has begun, and proposes.
5. **A builder that is away is skipped** in the same way as a second turn. It is away if its vote for the last block came by no way at all, and it has no stream or is heights behind. It has its turns again as soon as it is linked and has caught up.

A wrong judgement is cheap. If two blocks are wrongly found to pass something over, the next comes sooner, and slow rounds share one slack. So the test has no exceptions for full blocks, rivals or links.

## What it gains

Real engines in virtual time, with round trips of 200 ms, one run each. The figure is the wait for an honest block, of an item that has just missed the block before the row. The figures from before are those of the bug's page.

| `TestAnHonestBlockFollowsAMinoritysFirstTurnsWithinADefaultLife` | before | now |
| --- | --- | --- |
| 7 of 22, blocks 10 s apart, on time | 83 s | 54 s |
| the same, late | 101 s | 75 s |
| the same, late and losing rounds | 143 s | 102 s |
| 13 of 40, late | 176 s | 97 s |
| the same, late and losing rounds | 281 s | 56 s |
| the same, with blocks 1 s apart | not run | 79 s |

Losing rounds is now a poor tactic for 13 of 40, since it spends the turn of a censor whose first turn is yet to come. So those censors are no worst case.
`TestNoChoiceOfSeatsKeepsHonestProposersAwayForADefaultLife` searches for the worst, on the real budget and the real order: every choice of seats, and of which rounds to lose, from three heights.
It finds 105 to 109 s for 22 and 40 builders at every interval from 500 ms to 10 s. That is close to 110 s by design, since whatever is spare is slack for slow networks.

Each part was also left out, in the same test, while the first censor's block was still followed early:

| left out | 7 of 22, late and losing rounds | 13 of 40, late |
| --- | --- | --- |
| nothing | 102 s | 97 s |
| part 1, and so part 2 | **160 s** | not run |
| part 2 | **124 s** | not run |
| part 3 | 104 s | **143 s** |

Without part 4, a builder that is passed over makes honest proposers lose their rounds.

**On real processes,** all on 4 cores of a busy machine, with round trips of 20 to 200 ms and the `free` prover:

| | before | now |
| --- | --- | --- |
| `first-turns-in-a-row` with lives of 110 s: items that expired, of 190 | 18 | 0, and the censors' blocks came 5.2 s apart |
| 1 of 7 builders is killed, 1 s blocks, 300 items/s: `final` at p99, three runs each, alternately | 4.89, 4.82, 4.87 s | 3.54, 3.42, 3.15 s |
| the same at the median | 2.65, 2.55, 2.60 s | 2.80, 2.75, 2.46 s |
| the builder is paused, so its streams stay open: p99, one run | 4.92 s | 3.61 s |

The first row was played three times with the new code, and passed twice. In the first of those runs no batch was final by the start of the load, with builders that said they were short of time, and the lab ended the run. The cause was not traced further.

## Options that lost, on paper

- **A shorter interval for all.** Any 14 turns must fit 107 s, so 40 builders could have no blocks over 7.6 s apart. A healthy network can keep 10 s only if builders can tell it from a censored one, and only their pools can.
- **A ring that goes on from the last block's builder,** so that nobody has a second turn. It is worse than lots. The first censor has a quorum prevote for its block but hides the last votes, the other twelve waste their rounds, and an honest builder must then propose that block again.
  The chain shows only the first censor's turn, so the other twelve come again: 91 turns in all. A block is fixed before anybody knows in which round it will be decided, and a hostile proposer chooses which commit the next block carries.
  Only the voters know who has had a turn, so the count has to be theirs.
- **A count of turns in the head, or in CometBFT's application hash.** It has the same flaw. It would also refuse a block that builders were locked on before an upgrade.
- **Dead builders left out of the order, by the chain's record.** A builder that leaps to the newest block has no record, so it would have to be in the head. And a proposer chooses whose votes a commit has, so hostile builders could make an honest one look dead.
- **Slack kept back for [bug 23](bugs/bug-23-one-turn-fails-the-rest.md),** a first timeout for each hostile turn. It was built. With 13 builders and fetches of 17 s it took a block from 99 s to 119 s, and 40 builders with 10 s blocks have no such time to keep back.

## Wrong guesses

- At first any block that passed something over was followed early. Small networks kept their interval. But at full size on real machines, every block of 10 s came after about 5.3 s.
  Probably that is because a proposer insists only on rows that are six ticks old when it begins, its block is dated later, and one builder of 40 is enough. The promise is two blocks, so now the rule is too.
  The simulator showed no early block with 640 relays and 7 builders, so that cause is not confirmed.
- At first every interval could be cut. That moved the blocks of networks that never needed it, and let a hostile builder do so.
- The bug's page said that the end of a pause can't be each voter's own timer, and needs a quorum's word. That holds only if the proposer doesn't hear of the timer.
- A block that has everything seemed to end a streak. But it can be decided a minute after its date, so the turns after its date still count.
- The first runs showed 162 and 254 s. The test's item lived for 60 s, and an expired item is rightly not waited for.

## The cost, and what is left

- **One hostile builder can bring 10 s blocks to about 3 s apart,** by beginning each height early. Intervals of 2 s or less fit the budget as they are, and are never cut.
  The floor is two ticks after a block's date, since a censor can date its block a timeout and two ticks after its round began. With that alone the pace could be 1 s. So there is a second floor, a least round and two ticks after the block before.
  Two things count time in heights, and are then too cautious: a relay that was away pulls the notices of fewer seconds, and a new relay may take its disk for a wiped one.
- **A network that is slow and has a backlog shares one slack over all its full blocks.** If each of its rounds needs over 1.5 first timeouts, it waits for a third of the turns once the slack is spent. A voter can't tell it from censors.
- **[Bug 1310](bugs/bug-1310-a-stall-takes-the-stretched-round.md) stays:** a stalling proposer can still spend the slack that a slow network needs.
- **[Too many builders](bugs/bug-92-seats-picked-for-one-height.md)** can't be made safe, so `tidewater genesis` refuses them.
- **A builder that restarts forgets the streak,** and allows a whole budget. It counts as a fault meanwhile.
