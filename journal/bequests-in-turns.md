# Bequests in turns

**The problem.** On real machines `sharded-hostile` had a p99 of 3.23 ticks at 8a60a6c, 4.19 at e8a91f4, and 4.60 on a badly robbed set at 77616a83, with 16,000 late pairs that were judged.

**The cause is known, and not cured.** [Sending bequests in turns](results/bequest-turns.patch) removes nearly all the late pairs in the simulator. It is not kept, since it makes a known loss more likely.

## The cause

In the last run's trace, 38% of the slow pairs waited at their builder "for a later export or a patch", and 11% for its loop. Builders' loops were busy for 66 to 97% of their worst 10 s.
Beside the healthy run on the same machines, the loops had used about 400 s more in all. Of those, 195 were for lists and bequests, and 115 for wakes, which make the lists.

Both come from about 70 relays that sign rivals. [A bequest costs its heir an export](proofs-in-calls.md), which was held to one in four. But a backlog that has room goes in every tick, and flooders' rivals kept one up, so builders missed 40% of the exports.
A relay whose segment came in no export is a stray, so each builder took a quarter of the relays for strays, fetched theirs from the mesh, and fell further behind.

The simulator had not shown this. Its table has no price for a list, and `--measured` left out the heir's answer. It now charges that.

## The heats

A heat is the scenario at full size, **simulated** on 160 machines of 8 cores, with the attack from 2 s. The load lasts 18 s at `--measured 2`, which fails as the real run did, or 24 s at 1.5.
Each row is one run, beside other work on the simulating machine. Near saturation that moves a p99 by about 0.3, and late pairs by a factor of ten. [A patch](results/bequest-heats.patch) has the counters and the switches.

| `--measured 2` | exports missed at the end | p99 | pairs late, or never covered | `unconfirmed` |
| --- | --- | --- | --- | --- |
| **as it is,** but for the inputs below | 44% | 5.78 | 61,080 | 12.8% |
| no bequests or lists at all, to show the cause | 1% | 2.79 | 0 | 0.05% |
| a turn of half a block, but for any backlog; hurried lists have only what is withheld | 41% | 5.32 | 25,279 | 7.2% |
| that, and a backlog's bequests take half a turn | 22% | 4.64 | 1,838 | 4.2% |
| all take a whole turn, and an heir that waits is asked only about probes | 14% | 3.57 | 10 | 0.8% |
| that, with a turn of a whole block | 4% | 3.35 | 0 | 0.3% |
| half a block, but for a backlog of over 4 MiB | 15% | 3.78 | 52 | 1.3% |
| the patch: but for one of over 16 MiB | 15% | 3.89 | 6 | 1.9% |

Where blocks take 4 s or less, or there are up to nine builders, the patch changes nothing. So no test of bug 520 sees it, since those have blocks of 4 s. A network with no orphans sends no bequests.

## Why it is not kept

A twin's segment that builders have vouched for must reach a proposer before its items expire ([bug 520](bugs/bug-520-large-orphans-are-late.md)). So we played that bug's tests with blocks of 10 s, and counted the blocks that the twin needs.

| virtual time, 40 builders, 400 hostile relays | as it is | a turn of half a block | of a whole block | the patch |
| --- | --- | --- | --- | --- |
| a bundle amid bundles | 2 | 3 | | 2 |
| a gateway amid bundles | 2 | 3 | over 5 | 2 |
| a bundle amid endless crumbs | 1 | 1 | **over 2, which fails** | 1 |
| a usual relay amid bundles; 400 usual relays; a gateway with no hostile relay | 1 | 1 | | 1 |
| a bundle amid what no block takes; a gateway that goes on; a busy relay that goes on | not played | | | 1; 3; 5, and the tests allow 5; 7; 9 |

The six cases with 25 hostile relays took as many blocks with either turn. So we took the patch for safe, and that was wrong. Someone who had not written it put a twin with eight segments amid endless crumbs.
A bequest has one proof, and the crumbs keep winning the lot, so the twin's segments move only in some turns.

| blocks of 10 s, virtual time | as it is | the patch | and no turn while one origin's backlog is over a proof's size |
| --- | --- | --- | --- |
| a gateway amid 25 hostile relays | 1 | **3** | 1 |
| 320 items amid 150 | 1 | | 2 |
| 320 items amid 400 | 7 of 8 segments in the first | | **5 of 8 are in neither of two** |

## Items included late

This change is kept. With bequests in turns, 1 to 24 honest items in a heat missed two blocks. Hostile relays put a cell of their own under every export, so a proposer had 600 covers, and time for about 220.
It left out 33 to 92 segments that the last block had owed. Those rows may now have half as many inputs again. Proposals then took 244 to 255, and left out none, and no item was late in four heats. All of those had the turns too.

## Tried, and left

- **A builder that sheds makes up the export that a bequest has cost.** The heat had a p99 of 3.95 and 205 late pairs with that, and 3.78 and 52 without. It is in the heats' patch, in the fourth to sixth rows above and in the heats at 1.5, where hardly any builder shed.
- **The turns leave little margin.** At `--measured 1.5` the p99 is 3.30 to 3.35, and 5 or 6 pairs are late, each at a builder that alone lacked an export. Those were not traced. Lists, orphans and their replicas still take a fifth of a loop.
- **Bequests under the export's proof** would cost no export, and need a change to the protocol. Short of that, fewer bequests are safe only if each has all that the heir lacks, which takes a fold of the estate under one proof for each version.
- **`sharded-hostile-builders` gains nothing,** since none of its relays signs rivals. Its worst pairs on real machines were sent just as a block of 375,000 items ended a halt of 17 s, and were not traced further.

**Test.** `TestAProposalTakesMoreInputsForRowsThatTheLastBlockOwed`. Nothing here was played on real processes.
