# Review of the fixes of bugs 905, 920, 921, 720, 733, 767, 17 and 842

An independent test of ca23acf9 on real processes, on a loaded machine, with d87160f as the control. Each case ran once unless it says otherwise. No final answer was found wrong, and no batch was lost that had been final before the fault.

## What broke

1. **An embedding program that follows 594437d's documents no longer launches** (720). That release's `examples/rollup` compiles, and waits at height 0. The changelog says so, and the status names `KeyFile`. But the cure that the status gives is `--checkpoint`, which that program lacks, so its source must change.
2. **An upgrade stops `final` where covers kept it going** (920). One builder of four and four relays of twelve were down, two in each of two groups of three. The latest batch, `/syncz` and some relays' fates were then 503 until the relays returned. 594437d does the same, and the control does not.
   With three builders then wiped, they rebuilt every final batch, but the one that was asked served none, not even batch 1, for the two minutes until the relays returned (two runs). The control served all within 22 s. The known issue says only that `final` stalls.
   In one of those runs, eight batches that were decided in the stall were given up, and later ones became final. The fourth builder had them, but had been given up on. So what is left of bug 905 can last as long as such a stall.
3. **Sharded relays of d87160f take the new denial of nothing for a denial** (842), as the bug's page admits. Beside new, empty builders they answered 200 and `undecided` to 27 copies of items that a lost batch had included. Networks of one release did so for none in the same halt, and for one or two at the end of a shorter one. Every new item was included.

## What held

| bug | what was tried |
| --- | --- |
| 905 | 45 rounds of kills, pauses, wipes one by one in a halt, and wipes of all builders: on new nodes, and mixed with d87160f's or 594437d's. All 5,952 acknowledged items were included once. A new batch was final within 11 s of each round. |
| 920 | The control's covers rebuilt its final batches after the upgrade, also if the new builders had first run on their old folders. |
| 17 | With all builders wiped and relays that send 90 KB/s, the chain went on after 33 s and skipped nothing. The control gave up after 10 s. |
| 767 | After a halt of 120 s and 15 failed rounds, a block came in 4 s. |
| 733 | `roll.sh` upgraded the control's builders. With a bit flipped in a batch and a notice at three builders, it wiped none while a damaged file was left. Bad headers got 400. |
| 720 | Given a renewed checkpoint, the old rollup launched. Unchanged, it then came through a restart and a wiped builder. With every disk wiped it waited, even with the launch's checkpoint still set. |
| 842 | In a halt of 20 s, 12 of 71 new items ended `unconfirmed`, and all 71 with the control. A wiped relay gained too, which the known issue denies. |

Bug 921 was only read. Hostile builders and rated blocks were not tried, and nothing shows that a round met bug 905's very state of votes.

## The changed tests

| test | verdict |
| --- | --- |
| `TestADealFailsUntilHalfOfTheGroupHaveSyncedIt`, `TestASurveyFailsJustWhenADealWould`, `TestRestoringAnOldBatchPushesOutNoLaterOne` | Stricter. |
| `TestBatchesBecomeFinalAndComeBackThoughABuilderAndMostOfTwoGroupsAreDown` | **Weaker,** by bug 920's cost. Its first half is now an expected failure, and its second runs with two relays back. Its name claims what it no longer shows. |
| Five tests of covers, deleted or replaced | Four went with their code. But `TestADealThatIsRepeatedWithOthersAwayTakesNoCoverBack` has no heir that deals again over an earlier release's covers. |
| `TestABatchWhosePiecesAreSlowIsNotSkipped`, `TestABlockComesWithinTwentyTicksOfTheEndOfALongHalt`, `TestABuilderThatIsGivenNoKeyFileTakesNoLossForALaunch` | Stricter: they were expected failures. |
| The networks of `embed` and `node` | They now set `KeyFile` or `Disposable`. Their checks are as strict, but no longer cover the launch of a program like 594437d's. |
| `foundAndGrow` | Its checks are as strict. It no longer kills the founder while an heir is ready and not yet voting. |
| `TestTimeoutsBeginAnewAtASecondReturnToo` | It tests the rule's arithmetic, and not a late block. |

Six of the new or tightened tests, in `comet`, `deposit` and `node`, each passed eight times under that load.
The promise on pieces is stronger again. Weaker are the known issue of bug 26, and `embed.Config`, whose first four fields were enough for a launch.
