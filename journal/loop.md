# A builder's loop under attack

**Problem.** We aim at a loop of 0.15 core and steps of 25 ms, under any attack. In `sharded-hostile` the busiest loop took about 0.21 and its longest step about 63 ms, on the host that measured it.
Real builders on slow machines had taken four times as long as the simulator's, and had [failed there](real-machines.md#the-third-design).

All figures are **simulated**, at full size with `--measured 3`, and divided by three again. Each is of one run, on five cores of a busy machine. Hosts differ by a third, so compare only within this page.

## Where it went

Squatters spread a few cells over every row that may exist. A builder then has 3,500 rows and up to 2,000 in its aggregate, which had some 200 before the attack. A profile of 30 s had no peak: nearly all of it was waiting for memory, in one walk over those rows or another.

| | share of the loop | what was done |
| --- | --- | --- |
| resolving, asking for and opening feeds' rows | 23% | A view's heads lie side by side. A peer that isn't trusted had up to 250 old rows looked at five times a tick; now it is once for the tick and once for each message. [The cure for one mesh](one-mesh.md) helps too. |
| starting the aggregate's fold | 17% | It searched the aggregate for every row of the pool, several times. Now it walks the two together, and plans only the rows that differ. The task hashes them. |
| announcing, asking and serving | 15% | A row of the pool keeps its bitmaps in its own memory, so a look at one is a single wait. |
| taking exports | 7% | An export is compared with its own builder's covers, and not with all 900. |

| `sharded-hostile` | the loop: mean / worst | longest step: the median builder's / worst, ms | a builder's cores: mean / worst |
| --- | --- | --- | --- |
| 5bbbc11: a heat of 30 s, attacked from 4 s | 0.115 / 0.149 | 26 / 36 | 2.31 / 2.83 |
| whole, with all but the hashing | 0.089 / 0.123 | 22 / 36 | 2.14 / 2.71 |
| **whole, at 8ca9cc1** ([report](results/simulated-sharded-hostile-3.json)) | 0.086 / **0.117** | 21 / **30** | 2.13 / 2.74 |
| whole, with patience, which is not kept | 0.078 / 0.112 | 17 / 23 | 2.07 / 2.61 |

**The loop is within its aim, and the longest step is not.** That step starts the aggregate's fold: it chooses 60 inputs among 900 covers, and opens feeds' rows.
We did not run the whole scenario at 5bbbc11 on this host, so much of the fall from 0.21 may be the host's. Beside the relays' time in the same profile, builders' steps fell by a sixth in a heat of 1,000 relays.

In [30 s of `sharded-hostile-builders`](results/simulated-sharded-hostile-builders-heat-1.json), at 8ca9cc1, the busiest loop takes 0.099 core and the longest step 13 ms.

The heat of 1,000 also passes with steps at sixteen times their price. Its loops are then 71% busy at worst, and the worst wait is 3.69 ticks. It has only ten builders.

## Patience

Under attack the aggregate takes 17 or 60 inputs, by turns, which is most of what the attack costs the prover. We guessed that an export was an input several times, as its rows came of age one by one.
So we made a cover wait 7 ticks before it could be one, and let a fold rewrite three times as many old cells.

**The guess was wrong.** A builder's folds fell only from 1.14 cores to 1.10. Nearly every export has some hostile cell that no feed's proof will ever have, so 39 inputs a tick is the least.
The step did get shorter, since there are fewer covers to choose from. But an honest cell that only an export brings would reach the aggregate later, and proposals lean on that.
We had not tried it with hostile builders when the code was fixed for the runs on real machines, and 7 ms were not worth that risk.

## Left open

- An export that took its builder's last one as an input would make all earlier ones needless, at one input for its maker where each of 39 others now pays one. It would have to name the old cells again.
- `slow/private-cells-and-greedy-builders` now [passes](results/simulated-private-cells-1.json), with `--measured 1` and a worst wait of 5.47 ticks. A builder takes up to 3.4 cores in it.
  One step took 60 ms, as the attack began, where the median builder's longest was 8. We have not traced it.

## What keeps each finding mended

Review found ten faults in the second design's main job. [hostile-builders.md](hostile-builders.md#what-it-found-in-the-second-design) says how the scenarios failed then. CI runs all of these but `slow/` and the two at full size.

| | the fault | scenarios | tests |
| --- | --- | --- | --- |
| M1 | Made-up stubs stop a builder. | `1-rival-stubs`, `slow/crumbs-at-one-builder` | `TestFalseVersionsStayWithThoseWhoSentThem` |
| M2 | A builder proves a patch for each of the others. | | `TestInAHealthyNetworkOneProofServesAllBuildersAndNoneAsks` |
| M3 | A slow builder falls behind for good. | `sharded-hostile` and `sharded-slow-builders`, with `--measured 3` | `TestABuilderThatIsShortOfTimeTakesOnLessAndComesBackByItself` |
| M4 | Tiny covers keep a censored item back. | `slow/2-one-shot-covers`, and in 32 shards | `TestOnePeersCoversDoNotWaitBehindAllOfAnothers` |
| M5 | One builder's word delays or throttles. | `regressions/3-false-haves`, `3-no-receipts`, `3-no-credit`, `3-pulsed-credit` | `TestACellThatOneHonestBuilderHasIsAskedOfItWhateverTheOthersSay` |
| M6 | Fresh items wait behind a backlog. | `slow/4-halt-then-restart` | |
| M7 | Feeds lock a builder into a wrong clock. | `slow/5-builder-wrong-clock`, `regressions/feeds-confirm-a-wrong-clock` | |
| M8 | A builder that has caught up is not ready. | `slow/6-small-shards-builder-unready` | `TestACellThatHasGoneKeepsNobodyFromCatchingUp` |
| M9 | Each new link describes a whole set. | `slow/7-slow-builder-whole-sets` | `TestWhateverAPeerDoesItGetsOneProofATickAndItsBudget` |
| M10 | All relays fold at once, and builders' machines are emptier. | | `TestShardsDoNotAllFoldAtOnce`, `TestEachMachineHasItsShareOfEveryPhase` |

M2, M3 and the stagger of M10 had no test until we made this table. The first two fail when exports, or shedding, are taken out.
