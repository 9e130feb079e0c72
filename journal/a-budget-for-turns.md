# A budget for a minority's turns

**The problem** is [bug 92](bugs/bug-92-seats-picked-for-one-height.md). Each failed round lengthened the next, so a minority's turns in a row cost a time that is quadratic in their number.
Thirteen silent builders of 40 kept an item waiting for 190 s. That was thought to be the worst case, and it was not. A hostile proposer can send its block at the last moment, keep its segments back until each voter's check runs out,
and split the prevotes. The same thirteen then cost 479 s. With no growth at all they would still cost about 170 s, by arithmetic, so no schedule of growth alone can keep a halt within a life of 110 s.

## The design

It has three parts. `chain.Budget` has the arithmetic, for the engine and the simulator alike.

1. **A slow network is measured, and not guessed from failed rounds.** A builder already has the round trip to each other builder, from their beats. Honest builders are a quorum, so no minority can lengthen the trip to a quorum.
   While that trip is over 1 s, timeouts grow as they always did, and nothing below applies.
2. **A silent turn lengthens no other,** among the first third of the rounds. A slow proposer's announcement comes, however late, and then counts.
3. **A round has a limit.** It may use whatever leaves each remaining turn of a minority its least length, within 110 s. The limit ends the wait for segments, for the block's date and for votes, and caps the growth.
   It cuts no computation short, and never the first round or the check of a block that a quorum has prevoted for. After a third of the turns and one more, nothing is limited.

## What each part gains

Real engines in virtual time, with round trips of 200 ms, one run each. The figure is the wait of an item that has just missed a block: the time between two blocks' dates, and 3 s.
"Before" is the same test with the quorum taken as far, which is the old rule.

| `TestNoMinoritysTurnsOutlastADefaultLife` | before | now | by |
| --- | --- | --- | --- |
| 13 of 40 are silent, blocks 10 s apart | 190 s | 67 s | part 2 |
| 13 of 40 use every timeout | 479 s | 107 s | part 3 |
| 7 of 22 use every timeout | 180 s | 107 s | part 3 |
| 4 of 13, blocks 25 s apart | 144 s | 104 s | part 3 |

In that test the hostile proposers are real, but a wrapper at each voter plays their withholding of segments.

The simulator, with 40 builders and blocks 10 s apart unless it says otherwise, one run each. Its hostile builders never vote, and a failed round costs only the proposal's timeout.

| items that expired | before | a fixed schedule | now |
| --- | --- | --- | --- |
| 13 silent in a row, lives of 60 s, of 313 | 230 | 13 | 0 |
| the same, lives of 110 s | 69 | 0 | 0 |
| `seats-picked-for-one-height`: 7 of 22, lives of 20 to 30 s, of 503 | 149 | 33 | 0 |
| no attack, half of the builders delayed by 3 s, lives of 60 s | 0 of 313 | 31 of 276 | 0 of 313, by part 1 |
| the same, delayed by 0.45, 0.9 or 1.2 s | 0 | not run | 0 |

The [fixed schedule](results/linear-turns.patch) grew for four rounds, and then not until a third of the turns had passed. Its figures are from an earlier trial, whose delayed run had another load.

## Options that lost, on paper

- **Growth only on a late proposal,** with no budget. A hostile builder announces one for nothing.
- **A budget by the time since the last block.** After any long cut it would be spent, just when blocks are largest. So each round is charged what it took, but no more than its limit allows.
- **A slow network told by the length of a round,** with no beats. Hostile builders can stall some voters, and so stretch the wait for a quorum's votes at will.
- **Shorter rounds for more builders.** If honest proposers fail in them, the hostile ones pick the seats that come next.

## The cost, and what is left

- **Proposers that are nearly all starved, on a quick network, look like hostile ones.** With four or seven builders the budget is ample. With 40 it pays for one long round, so [that round comes at once](bugs/bug-1242-slow-rounds-spend-the-budget.md). If that is too short, or [its proposer stalls](bugs/bug-1310-a-stall-takes-the-stretched-round.md), the block waits for a third of the turns.
- **The bound holds only for so many builders.** Any deterministic consensus can be made to spend a round on each faulty member, and a round can't be shorter than an honest proposal and two votes. So with enough builders no timeouts will do.
  `chain.LongestHalt` gives the bound for any number, which is now linear. [The guarantees](../docs/guarantees.md) list where it passes 110 s. It allows 700 ms for a round's two votes.
- **Items with shorter lives can still expire,** and the audit still reports such a halt, since it allows 30 s between blocks.
- **Hostile builders need not halt the chain at all:** see [bug 1130](bugs/bug-1130-first-turns-in-a-row.md). So the budget now [runs over several heights](a-streak-of-turns.md), and its least round is a quarter of a timeout shorter than here.

## Memory with lives of 110 s

The longer life keeps 2.2 million items in a builder's ledger at the rating, for 1.2 million. Real processes, one run each: 20,000 items/s in bundles for 170 s, at 8 relays and one builder, with blocks 10 s apart and the `free` prover. About 3% were refused.

| worst resident memory | lives of 60 s | lives of 110 s | bound |
| --- | --- | --- | --- |
| the builder | 1,375 MB | 1,405 MB | 2 GB |
| a relay, here a gateway of 2,500 items/s | 407 MB | 404 MB | 1 GB |

A builder's collector lets its heap grow to a budget, which has room for the larger ledger. A relay has no ledger. This builder lacked the 139 links of a full-size one, and the full size was not run.
