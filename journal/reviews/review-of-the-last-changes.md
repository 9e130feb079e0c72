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

## A second reader, for the changes to tests that followed

This reader wrote none of them either.

| change | verdict |
| --- | --- |
| 13f2b7a4: the decoder skips a filler | Right, and as strict as the node, which skips only the one byte 254. A link writes in two places: messages, whose kinds are just the decoder's 1 to 23, and fillers. So no other kind was lacking. That the failed gate saw a filler is still an inference. |
| f8d5202d: stripes at the tap | It only adds checks, but **can fail by chance, and checks less than it says.** See below. |
| 31c96a4c: the rollup's genesis | Right. No demand changed. |
| df5b4457: the earliest turn | Stricter. The least of 1,000 draws passes the bound by chance less than once in 10^60. |
| 58370877: calls that left the page on the API | Right: they are the seven that left. The stream's call can't fail, as it could not on the page. |
| 046cda0d: a twin gateway with blocks of 10 s | It only adds a case; the others keep their interval. It passes with a block to spare, and fails with the turns put back. We ran both. |
| 77548579, f55b90bb, 5e26feee, 13f2b7a4: `.ci/run` | No step is dropped, each that was judged still is, and `marks` has a further test. Three of Go's limits on a whole package rose: two from 10 minutes to 30, and one from 30 to 45. No test's own deadline changed. `sequels` and `unit_realtime` now share the cores, and `release` and `manifests` run at a low priority. That can fail them, but a starved script is no pass. |

**Stripes at the tap.** We fed the decoder by hand.

- **It can fail an honest dealer.** It pairs a Proof with the link's last stripe. But a head waits for its turn on the line, and an early proof waits a tick, so the next export's stripe can overtake either. Both orders gave "a stripe that its Striped does not name". No real run has shown it.
  [A patch](../results/stripes-at-the-tap.patch) pairs stripes and heads in their order, and passes both. It has had no real run and no second reader, and is not applied.
- **No bad proof that it checks can pass,** and it catches its forgery. But it silently skips an export whose proof went on fewer links than it takes stripes to rebuild, and a script needs only one that is checked. It rebuilds from the last stripes, so a first stripe that is wrong, under its own true hash, passed.
