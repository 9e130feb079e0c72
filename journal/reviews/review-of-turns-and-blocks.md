# Review: the streak of turns, a block sent once, and an upgrade in mid-round

An independent test, by a model, of [the streak of turns](../a-streak-of-turns.md) and [a block once](../a-block-once.md). Each figure is one run on four cores of a busy machine, with the `free` prover.

## What broke

Both were found with real engines in virtual time.

- [Bug 1520](../bugs/bug-1520-a-decoy-holds-a-proposer.md), fixed: one hostile proposer could have an honest builder's turn skipped.
- [Bug 23](../bugs/bug-23-one-turn-fails-the-rest.md), since narrowed, was known only by arithmetic. Eight builders of 25 halted a chain of 1 s blocks for 134 s.

The reviewer also wrote [the pass of a starved proposer](../a-starved-proposer.md) and the fix of bug 1520. Nobody else has tested those.

## What held, on real processes

These had 13 builders. The first four had round trips of 20 to 200 ms, and passed their audits with no item expired.

| blocks | what happened | result |
| --- | --- | --- |
| 10 s | a pause, a kill, a one-way cut, a cut, clocks 6 s fast and slow, a delay of 4 s | one lost round; the chain kept its interval, and never raced |
| 1 s, in stripes | the same kinds, a cut with no quorum for 10 s, a kill of all, a wipe and a rollback | the slowest followed item was final after 13 s; after the fix of bug 1520, 14 s |
| 1 s, in stripes | two builders show two blocks to halves, one censors, and one is paused | the slowest was final after 4.7 s |
| 10 s | four hostile: two blocks, wrong blocks, and two censors | every block was on its interval, and verified |
| 1 s | four pairs of builders are cut, and then four others are killed, so that every vote is needed | all 1,052 items were final; with the cuts alone no block was late |

In the last, blocks came up to 4.1 s apart while every vote was needed. Probably that is because a builder with a cut link then has no quorum near, and so skips no dead builder's turn.

**Thirteen censors of 40,** in `first-turns-in-a-row` with its lives of 120 s, kept none of 190 items out, and their blocks came about 5 s apart after the first few.
Its 60 processes were ready after 48 s, and the lab waits a minute. So the launch that once ended with no final batch was probably [the handshakes' doing](../a-block-once.md#the-launch-that-timed-out) too. It did not happen again.

**The upgrade.** Seven builders of 5d0383a8 lost their quorum, so that four stood in a round while items came for 7 s. Then all nodes were stopped, and started on this build.
That was done with 2 s blocks and SIGKILL, and with 5 s blocks and SIGTERM. The next batch was final within 5 s, all 137 and 178 pending items were included, every batch verified, and the intervals stayed 2 and 5 s. No builder was locked on a block.

**Genesis** took 93 builders with its default of 1 s and 45 with 10 s, and refused one more of each.

## Only read

**A voter's check of its own file.** No batch was found that passes it and fails `tidewater verify`. A segment computes its own digest and IDs, the draft drops repeats with the code that `verify` uses to find them, and the order is checked against the batch.
The voter no longer compares the parts with the root a second time. So it would not notice a fault of its own in that code, or in its memory.

## Tests

Each of these was undone, and a test failed: the skipping of a builder that is away, the end of a pause on another's word, the interval from when a block was due, the check of items as a file is written, the making of a missed block from the pool, and the refusal in `genesis`.

| changed test | verdict |
| --- | --- |
| `TestAnHonestBlockFollowsAMinoritysFirstTurnsWithinADefaultLife` | stricter: no mark, three more cases, and the honest block must have the item |
| `first-turns-in-a-row` | stricter: only its mark is gone |
| `waitBehindRow` | looser, with cause: its hostile rounds are shorter, since the engine now ends the wait for precommits at the limit |
| the traitor claims the present height | as strict: its turns would be skipped otherwise |
| the tests on modelled lines run only in virtual time | their assertions still run, but looser for the race detector, which no longer sees stripes. Not restored, since those tests judge times that real cores can't keep |
