# A review of the last changes

Someone who wrote none of them read each change to code, tests and marks after 77616a83. A verdict is by reading, unless it gives a figure.

## What it found

**Bequests in turns made [bug 520](../bugs/bug-520-large-orphans-are-late.md) worse.** All of that bug's tests have blocks of 4 s, at which no heir waits for a turn, so they passed. We played `burst` with blocks of 10 s, in virtual time, one run each.
Hostile relays sign rivals of five items in every tick. A figure is how many honest blocks the twins' vouched items need, after the one that shows the twins up.

| twins' segments | hostile relays | no turns | turns | and no turn while one origin's backlog passes a proof's size | nor while a vouched segment is over a turn old |
| --- | --- | --- | --- | --- | --- |
| a gateway's, 8 of 2,000 items | 25 | 1 | **3** | 1 | |
| 8 of 40 items, at each of 40 or 100 twins | 25 | 1 | | 2 | |
| 8 of 40 items | 150 | 1 | | 2 | 2 |
| the same | 400 | 2 | | **4** | 2 |
| one of 40 items in each of 41 ticks | 25 | 3 | | 2 | |
| a bundle | 25 | | 1 | | |
| the same | 400 | | | 1 | |

A bequest has one proof, and small rivals keep choosing it. So a twin's segments under several proofs need several turns. [A patch](../results/review-of-turns.patch) has the cases and both cures.

[The turns were taken back](../bequests-in-turns.md), and `TestEndlessCrumbsKeepNoTwinGatewayOutOfTwoLongBlocks` now plays the first row. The last column is worth another try. Nobody has measured whether it keeps what the turns gained.

**The rollup's test hung,** since a genesis with no date now waits for an operator (2e04ec48). The test dates its genesis now. It made that file in Go at 5d0383a8 too, so a program that copied it must add `TimeMs` before it launches a new network. The changelog says so.

## Tests, checkers and marks

| change | verdict |
| --- | --- |
| 521c112f: a story that a wiped relay withholds is late | Right. The relay answered 503 and said nothing false. Until 51118a99 the same cases had a name that was listed so, and only that commit's omission made them wrong answers. They still fail a run, and the soak's mark only shrank. |
| 91c63749: `most-builders-forget-a-decision` has bug 55's mark | Allowed: the halt came with the fix of bug 863, and is first measured now. It outlasts a cut of 25 s by 7.5 s, so the longest life would have saved each item, and that is lateness. A halt that lasts to the end fails promise 42, which the mark does not cover. The mark rests on one run, and does not cap the halt's length. |
| 91c63749, 267c3614: two marks go | Stricter. |
| 147c6061, 388580f3: a script and a mark for bug 2030 | Newly found. The mark is not `Grave`, so it covers no wrong answer. |
| f8d5202d: striped exports at the tap | Only adds checks. |
| 3a9689dd: a joined round | Stricter: it compares the height too, and the round that the builder really reached. |
| e341a194: the gap beside a builder that is short of time | Looser under the race detector alone, at about 2.2 s. With the builder's pass taken out the gap is 3.1 s in virtual time, so it still catches that. |
| e341a194: a power cut after an answer | Under the detector alone it drops the counts that show that the log was spared. Each answer is still checked, and the gate's build is as it was. |
| e341a194: a follower's heads; a wait for each block | Right. The API promises only one head or more, and the two answers must still become equal. The old limit on 150 blocks was no promise. |
| 2e04ec48: bug 987's tests | Stricter: an expected failure became a demand. The two tests that now date their genesis would otherwise have passed for the wrong reason. |
| 9a766234, 0ac7562d: bugs 520 and 118 | The new expected failures are newly found cases, and are listed as losses. The replaced test of an appeal's size counts the list and the connection too. |
| 2b33dd7b: the bounds on turns | The two on the latest turn were halved with the turns. The one on the earliest was not, so it was twice as loose. **It is halved now.** |
| 43903614: the dates in `agreed_test.go` | Stricter. They lie 1 s either side of the 30 s, and the new row fails under the old rule. |
| The commands that left `docs/api.md` | Seven calls were no longer played. **`examples/run` plays them again,** from `more-of-the-api.sh`. `docs/adopting.md` lost only a payment with `--signer` from the bank, and still has one from Alice. |

## The node

| change | verdict |
| --- | --- |
| 1452770e: a budget for bytes | No loss: the fan-in is at least four, and it gives up one input. A hostile peer can keep a relay in debt with bodies that nobody asked for, and so at three inputs. Its author measured a flood, at 0.05 tick of p99. |
| 4c34fc78: a batch from the future | It only puts off the moment at which a node stops doubting its folder, and the question is asked again at each step. |
| b3edc80c: the interim server | It accepts nothing in its further 2 s, and ends with the node. |
| 049ab41f: an advance of claims | No loss. Salvaged items wait in memory for up to three ticks, and their old segment stays in the checkpoint meanwhile. A restarted gateway meets bug 700 sooner, as its author reports. |
| 0ac7562d: an appeal within its share | A cut appeal leaves out what no checkpoint has. The one after any success is whole again, so nothing waits for good. |
| 2d1a5d34, e4907498: a cheaper prefold; a starved relay's refusals | They change timing and a count of demand, and no answer. Not played again. |
| 80037258: a proposal takes more inputs for owed rows | It is bounded, at half as many again, and adds only segments. |

**Not done.** No case here ran on real processes, but for `examples/run` and the rollup's test. Bug 520's own tests with 400 hostile relays were not played again.
