# Are the tests as strict as they were before the last fixes?

**Problem.** The fixes of orphans, order and fates changed many tests and judges. A test may be replaced only by one as strict.
So a reviewer who wrote none of the code compared the tests, judges, scenarios, marks, simulator and `.ci` of 8a60a6c6 with those of e9d4227. The review is a model's, and no person has repeated it.

**Answer.** Not all are as strict, and the first table lists those that are looser. Tests of dc2b026 have been [deleted and loosened](#since-dc2b026) too.

**Method.** A script compared every declaration in the Go tests by name, body and build tag, and each difference was read. So were the diffs of the judges and the lab.
*Ran* marks a verdict that rests on a run. Neither tier was played. A star marks a test or judge that dc2b026 had.

## Looser

| what | no longer demanded | was the old test wrong? |
| --- | --- | --- |
| \*Promise 33's judge | An ending for an included item whose batch is given up, and is 503 at every builder at the end. | Yes: it demanded `included` by a tag, which can be forged (bug 469). The excuse is narrow, and the case is beyond the fault model. |
| relay's four tests of lost batches (\*three of them); \*node's `TestALostBatchCostsNoItemThatWasNotInIt` | The same ending. | Yes, likewise. The relay's tests now forbid an ending without the batch, and demand the right one once the batch is back. |
| \*`TestAnItemThatATwinsSegmentHasIncludedIsNotCalledLost` | An ending in six blocks with no repeat of the item: the test now renews the links. | Yes, likewise. The old form fails (ran). A new test has the old case, with promise 33's deadline. |
| \*The simulator's genesis has a date | That a relay with no lease from genesis says `replicated`. A network's lease from genesis ends within minutes, and no short run now gets there. | The set-up was wrong, since `tidewater genesis` dates every chain. But it was changed to get green, and hides [bug 531](../bugs/bug-531-a-wiped-relay-has-no-lease.md), which is new. With no date, seed 23 of `basic` still fails, and the other 599 of the gate's seeds keep their bounds or excuses (ran at 67b5e549). |
| \*Row 22's judge, in scripts | The 90% of load that a paused or starting relay did not take. If no window is offered 125%, windows under 100% owe nothing. | Yes: all relays were paused for 7 s of the 10. But it was changed three times on one record, and a window that it leaves out owes no share even of what it was offered. The worst such window that was sampled had 229 of 253 (ran). |
| The order judges: the audit's, and both of row 75 | Order behind an item that is only `logged`, under faults or overload, or if that item reaches the proposer later. Order across a restart. | No: the promise was narrowed, so that no item expires in waiting. The audit is laxer than the new promise, since one fault anywhere in a run ends all judging of `logged`. The scripts' judge also gives way for lost and replaced batches, as the promise does. |
| `TestALoggedItemIsNotOvertaken...`, `TestARestartKeepsOrderBehindAnIncludedSegment`, and the restart in `TestNoBlockMayOvertakeAPendingSegment` | The same. | No, likewise. The last fails with its restart (ran). A new test has that restart, and judges each life. |
| `TestABuilderVouchesForNoMoreRivalsThanItCanPassOn` | That no rival is vouched for. Any may be that a quorum of builders holds at the end. | It demanded more than the rule, which is a quorum. But it was loosened twice, each time after it failed. It still fails if builders withhold no voucher (ran). |
| `TestEndlessBequestsTakeASmallPartOfABlock...` | At most 2,048 hostile items in a block. The limit is 6,298, and 2,048 only if builders pass nothing on. | No: that is the price of [allowances](../allowances.md). |
| \*The lab's cores for a builder on a shared machine | The bound of 2 cores when it is told of 7. At full size on 128 machines it is told of 6, and so does not align its feeds. | In part: relays use two of those cores. But the lab was changed, and the product was not. A builder that sees 7 cores takes 2.4. |
| \*`one-witness-wiped` | It may have 20 misses of promise 32 and 5 of promise 11, as bug 576. | No. The fix of bug 469 broke them, and the script got a mark. The case is beyond the fault model. |
| `fates-in-churn` | It may have two halts, as bug 55. | No. It failed at e9d4227 too, and got a mark. |
| `chained-with-after`, in the long tier | It may have two `unconfirmed` outside repair, as bug 577. No mark had excused that bound before. | No. It failed once, and got a mark. The cause is not traced. |
| Row 66's judge | That an item which expires during the call is not `unseen`. | Yes. |

## Stricter, or as strict

| what | verdict |
| --- | --- |
| Row 66 is judged between faults and in scripts. The six ticks in which an attack begins are left out, after two 503s there. | Stricter: nothing after the first fault had been judged. |
| The outside check's and the searches' excuses of bugs 240 and 241 have caps. `chained-with-after` may have 30 more, as bug 575. | Stricter even with those 30, since there was no cap. |
| Seven lines of `.ci/known-bugs` are lower or gone. Three scenarios' marks name fewer violations. The marks of bugs 361 and 405 are gone, but for one that is now 520's. | Stricter. |
| The audit's `copyReachedEnough`, for seed 5300571 | Looser only for an item that two relays took, if both its neighbours at the asked relay were late. The old judge was wrong: it took the other relay's copy. The lateness still counts, and the scenario's mark is narrower. |
| The `Wake` in `TestWheneverFeedsLand...` | As strict. The test was wrong: `Builder.keepTime` wakes the exporter on the same condition. |
| `Inquiry.Hasty` needs no tag | As strict. The field is new, and only says how long the gatherer waits, which a hostile gatherer chooses anyway. |
| `newcomer_test.go`: "the builders changed in its life" | As strict. The old case demanded bug 464's wrong answer. Two new tests have the other side of the edge. |
| The two tests of crowding | As strict, for a changed rule. The old figures are demanded at a fold of 2.5 times the price, and exact new ones of a starved relay. |
| Other tests of orphans, `TestLiarsShortOfAQuorumChooseNoFate`, `TestAReplicatedItemWaitsForNoSegment...`, p2p's removed key | Stricter. |
| Rows 32, 65, 72 and 76, seats, raises, `floods`, the dense `invented`, and the exit queue in shared networks | Stricter. |
| `TestAResendThatWaitsForATagIsToldItsExpiry`, and half of `TestNoPeerMakesADenialIntoOneForGood` | Deleted with their mechanism. `TestAWipedRelayOnlyDenies...` checks the expiry. |
| The search `traitors` has no exit queue where a builder changes | As strict as at dc2b026, which had none. At e9d4227 those changes outlasted the run. |
| The simulator charges no handshake for a parked connection | Cheaper, and true to `p2p`. |
| A golden hash, the count of joined searches, and the fixtures of `after` and of former builders | As strict. |
| 50 tests have the tag `sweeps` | As strict. Both tiers run them, and so do the race steps and planted bugs. `go test ./...` no longer does. |
| `.ci/run long` | It has every step, limit and seed. Eight scenarios and five scripts now run beside `conformance`, and the engine's race tests beside the examples. That is no easier, but may fail by chance. |

## Since dc2b026

Of e9d4227's 1,847 test functions, seven names are gone. Six have replacements, and one went with its mechanism. All the others are in a tier.

Of dc2b026's 1,475, 85 names are gone, and 83 of those were gone at e9d4227. Most tested keepers, receipts, salvage or marks, which were deleted.
[Three](changed-tests-of-the-replicas.md) [earlier](changed-tests-of-the-seam.md) [reviews](changed-tests-of-fates-and-order.md) and [that of the judges](changed-judges.md) have their verdicts, often for a group, which were not derived again.
No scenario file, Python test or step of `.ci/run` is gone. Besides the starred rows above, these are still looser than at dc2b026:

- Seeds 3049862 and 9010151 passed, and are expected failures.
- Bugs 240 and 241 are excused up to their caps, which reach 60%.
- `one-witness-wiped` may have 400 late and 200 unended stories, where it might have 100 and none. `builders-fall-behind-under-attack` may have builders that are not ready.
- The table "What is weaker" in the first of those reviews stands.
- `TestAKeeperThatRestartsAfterASalvageReportsNoDamage` has no successor.

## Known issues and switches

Each row of the known issues has a mark, and each mark has a row or is an edge of the fault model. The marks of bugs 19, 576 and 577 need not show, so no test would notice their fixes.
The expected failures of bugs 476, 477 and 575 are scripts that neither tier plays.
Healthy runs at full size on real machines have had 10 to 108 items overtake `logged` ones, against the promise. At that commit this had no row and no test.

Each setting of a node or a genesis that is off by default says what it gains, why it is off, when to turn it on, and its journal entry. Only `-ask-first` of `experiments/gateway` lacked that.
The reviewer added it and wrote the two new tests.

## A second reader

Another model, which wrote none of these, read what only its author had, up to 5593a8d1. It ran none of them.

| what | verdict |
| --- | --- |
| e46bb7f2: no link to a segment that waits for one which the relay lacks | No fault found. Inherited segments are taken oldest first, so a gap keeps out all that wait behind it. It only drops links to an earlier life's segments, where no order is promised. |
| 3d176af0: joined searches share notices | No fault found. The cache lasts for one task, and holds 16 at most. A search that reads more notices than that shares only the first 16. |
| `TestNoBlockMayOvertakeAPendingSegmentOfTheSameLife` | Sound. It leaves out only pairs that span the restart, and the test with no restart is as it was. |
| `TestAnItemThatATwinsSegmentHasIncludedEndsSoWithoutARepeat` | Sound. It forbids `lost` and `expired`, and demands a final story with the right height. |
| The outside check takes a beat's flags up to 255, where it took 127 | As strict. The judge was wrong: the protocol's page and the decoder both have 128, `starved`. |
| `TestAnExportThatFollowsALateOneIsNotLost` | As strict. Its set-up has only moved. |
| Bug 546's expected failure | Sound. It finds an event by the name of its type, but fails if no two exports were missed. |
| Bug 535's expected failure | Weak. It shows that `leftOut` lets an owed segment pass, and not that this is what happened on real machines. It would not notice a fix elsewhere. |

This reader added the cut to the burst's harness, its test, and bug 476's scenario. Nobody else has checked those.
