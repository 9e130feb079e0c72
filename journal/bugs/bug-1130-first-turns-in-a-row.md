# Bug 1130: hostile builders that are first at heights in a row keep an item out until it expires

**Found by** working out the worst that a minority can do with its turns, for [bug 92](bug-92-seats-picked-for-one-height.md).

**Fixed** by [one budget for a whole streak of turns](../a-streak-of-turns.md). The rest of this page is what came before.

**How it showed.** Thirteen builders of 40 are picked for having the first turns at heights 3 to 15. Each proposes a valid block on time, without the items of the same relays. No round fails, and no honest block comes for 140 s.
In `scenarios/regressions/first-turns-in-a-row.toml`, 16 of 190 items expire although they have the longest life, 120 s (simulated, one run). [Bug 22](bug-22-turns-in-a-row.md) made such rows rare by chance, but not for whoever picks the seats.

It shows on real processes too. With 4 such builders of 13 and blocks 30 s apart, 16 of 313 items expired, 11 of them `replicated`, and every promise was kept. An earlier run lost 15, but its machine stood still for 35 s.

**It is a loss,** and not only lateness. The faults are within the fault model, the items are confirmed, and the longest life does not save them.

## The cause

A proposer may leave out what it likes, and the order of turns is public. Three things then add up:

1. Each hostile block earns a whole interval.
2. Each height has [a budget](../a-budget-for-turns.md) of its own. So at every height a censor can propose at the last moment, and keep voters waiting for its segments.
3. Each height's later rounds are drawn afresh, so one builder has several turns in a row. A censor loses its round on purpose whenever the next round is a censor's too.

The third gives a minority far more turns than it has seats. These are the most hostile turns in a row, with the seats picked for a given first height, over the first 8,640 heights:

| builders | 4 | 7 | 10 | 13 | 16 | 22 | 31 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hostile | 1 | 2 | 3 | 4 | 5 | 7 | 10 | 13 |
| turns, from the median height | 1 | 2 | 4 | 6 | 8 | 11 | 17 | 23 |
| turns, from the worst height | 2 | 7 | 9 | 13 | 17 | 20 | 28 | 39 |

The next table has the wait for an honest block, of an item that has just missed the block before the row. It is from real engines in virtual time, with round trips of 200 ms, one run each.
The censors are first from height 3 on. They run real engines, and a wrapper plays their delays. `TestAnHonestBlockFollowsAMinoritysFirstTurnsWithinADefaultLife` keeps the row for 22 builders.

| censors, and the interval | on time | late | late, and losing rounds |
| --- | --- | --- | --- |
| 4 of 13, 10 s | | | 89 s |
| 5 of 16, 10 s | | | **114 s** |
| 7 of 22, 10 s | 83 s | 101 s | **143 s** |
| 13 of 40, 10 s | **143 s** | **176 s** | **281 s** |
| 13 of 40, 4 s | | | **206 s** |

**A wrong guess.** This page used to say that blocks 4 s apart keep 40 builders safe. That counted only the first cause. The 89 s for 13 builders is no bound either: those seats had 6 turns, and others have 13.

## What was tried

[The trial](../results/no-pause-after-censors.patch) has a part for each cause, which the variable `TRIAL` turns on:

- **`haste`.** After a block that lacks a segment which the builders have held for six ticks, the next is due in 2 s.
- **`carry`.** The next height then goes on with the same budget.
- **`order`.** Turns run on from height to height, and any 14 in a row are different builders'.

| 13 of 40, 10 s, measured as above | late | late, and losing rounds |
| --- | --- | --- |
| today | 176 s | 281 s |
| `haste` | 130 s | |
| `haste` and `carry` | 112 s, with one round lost | 165 s |
| all three | | 106 s |

With all three, the censors have the 13 turns after height 2, and lose every second one. These figures are the best that each part could do, since every voter is told at once that a block was a censor's.

In the simulator real builders judge each block by their pools. There `haste` alone passes the scenario: none of the 190 items expires. But its censors are on time, and the table shows that late ones still win. So `haste` alone would remove the mark and leave the loss.
It also takes a builder's consensus traffic from 0.8 to 3.95 MB/s at worst, where the bound is 4 (the simulator's model).

**Builders disagree on what a block has passed over.** The simulator ran 41 scenarios that have hostile nodes and a chain, and counted 650 honest blocks. For 18 of them, in six scenarios, some honest builder held a segment that the block seemed to owe. For 10, over a third of the builders did.
Full blocks, known equivocators, expired segments and segments that wait for a link were not counted. In `old-rows-empty-the-blocks`, where three relays are hostile and no builder is, it was 5 blocks of 20. The causes were not traced. That has two consequences:

- **Voters can't refuse such a block.** While a third withhold their votes, one honest refusal fails a round. So hostile nodes could make honest blocks fail.
- **`haste` can't be each voter's own timer.** One voter that times out early has the same effect as one that refuses.

**An order that nobody knows ahead** was not built. A builder may turn hostile just before its turn, as [bug 92's page](bug-92-seats-picked-for-one-height.md) shows.

## What the trial lacked

Only all three parts together came within 110 s, with 4 s to spare. Each still lacks something:

- **`haste` needs a word between builders.** A builder would say that it wants no pause, and would repeat that once over a third have said so. A proposer would act on the word of over a third, and a voter would shorten its timeout only on a quorum's.
  Hostile nodes could still keep blocks 2 s apart for as long as they like, so that pace must keep the bounds on bytes.
- **`carry` cuts short the first round of an honest proposer,** just when the backlog makes its block large. That needs a run at full size.
- **`order` needs a count of turns that all builders agree on,** and the trial keeps it in memory. In the head it would change what every verifier reads.
  On paper there is a way with no count. The builders stand in a ring by lot, a height begins after the last block's builder, and one builder draws a new lot every 14 heights. But picked seats would then stay in a row for many rotations, which is bug 22 again.
