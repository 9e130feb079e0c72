# Are the Go tests as strict as they were before the replicas?

**Problem.** Builders' replicas, two acknowledgements, heads and the budget for repair each deleted a mechanism, and its tests with it. A test may be replaced only by one as strict.
So a reviewer who wrote none of the code went through every `*_test.go` that was changed or deleted between dc2b026 and 781c0c9a, but for `cmd` and the lab's audit, search, forks and runner.
The review is a model's, and no person has repeated it.

**Method.** *Read* means that the whole diff was read, and for a replacement its body, unless the row says "by name". *Mutated* means that the mechanism was taken out, and the tests were run.
Tests that moved were compared by a script.

## What is weaker

Each follows from a change of design, and none can be made as strict without undoing that.

| test at dc2b026 | what it demanded | what is demanded now | how |
| --- | --- | --- | --- |
| sim `TestAcknowledgementsComeWithinATick` | a p99 of 2 ticks for success | 3 ticks for `replicated`, the default; a tenth of a tick for `logged` | read |
| relay `TestAtALongTickARelayWaitsForReceipts...`, `TestWithALongTick...` | an answer within 1.75 s at any tick | 1.925 s, or 4 ticks if that is longer; the first answer must now succeed | read |
| nine places in node's tests and two in `test/` that submit while no builder can sync | the default answer, with the item on peers' disks | only `logged`. `TestAReplicatedItemSurvivesOnTheBuildersDiskAlone` has the default | read |
| relay `TestAnItemWhoseKeepersAreRemoved...` (4), `...ItsGiverStops...` | an item that was acknowledged in a cut is carried though its removed relay never runs again | in a cut it can only be `logged`, and then that relay must run | read |
| relay `TestTheKeepersCarry...`, `TestARemovedRelayTellsNoStory...`, `TestATwinsItem...` | carried within 14 ticks, 14 ticks and 14 blocks | 72 ticks (also when no heir fails), 36 ticks and 24 blocks | read |
| relay `TestNoBuilderHandsOnTheSegmentOfARelayThatIsDown...` | no builder may do that | the rule is reversed, and only the cost is bounded. A segment that is on its way is still refused | mutated |
| relay: two tests in resend_test.go | a new relay that can't search says success and `undecided` | `unconfirmed`, unless `logged` was asked for | read |
| peers `TestARelayWhoseSegmentsAreNotVouchedForTriesEveryBuilderInTurn` | all 40 within 41 s | within 156 s. The bound on links is tighter: 19 a minute | mutated |
| peers `TestARelayWithNoBuilderAsksItsHomeEveryTick...` | 40 dials in 40 ticks | 10 to 12, and only while it is late: `TestALateRelayWithNoBuilderDialsItsHome...` | read |
| peers `TestTwoBuildersThatDeclineARelay...` | it moves on when they decline | only once its vouchers are late | read |
| witness `TestAChainIsLaunchedByAQuorum...`, `TestTheRelaysThatLaunch...`; node `TestBatchesBecomeFinalInASmallNetwork...`, `TestAWipedRelayWitnessesNothing...` | a launch with a fifth of the relays away and a tenth lying | one absent or hostile node stops a launch until an operator gives up on it | read |
| node `TestARelayThatWasAwayCannotVouch...`, and five that now give up on a relay; witness `TestABuilderNeedsNoFounders...` | a wiped builder goes on once a quorum of relays has answered | it waits for every relay, unless the chain goes on without it | read |
| witness `TestARelayNeedsNoHeadsThatBuildersHavePruned...`, `TestARelayLooksForTheLinks...`; relay `TestARelayTakesHeadsForLost...` | witnessing goes on across lost heads | it waits until they turn up | read |
| validator `TestAForkShowsWithNoLinkIfOverAThird...` | an alarm though the linking notice is lost everywhere | no alarm until its head turns up; the old branch is withheld | read |
| validator `TestBatchesComeBackFromBelowSome...`, `TestABatchComesBackThoughItsRelaysLeft...` | a batch comes back by its own mark | it needs every head between it and the tip | read |
| `test/`: `TestARelayJudgesWhatProveMakes`, `TestAWalletWithOnlyAnAddress...` | the first answer is the verdict | they send again after `unconfirmed`, until the test's time is up | read |
| client `TestSubmitGivesARelayTwoTicks...` | another relay after two ticks of `unconfirmed` | after 8.5 s | read |
| docs `TestTheKnownIssuesAre...` | every marked bug is a known issue | but for those that the fault model's edges name: 18, 90 and 92 | read |
| 13 tests with a real deadline | ran in the gate | only in the long tier, with the same bodies. So do the real sockets and clocks of most of node's and comet's tests, and bug 110's mark | script |

Three expected failures were not mended, and now assert what happens beyond the fault model: 53 (`TestAFormerQuorumMisleads...`), half of 135 (`TestARelayOnAnOldDisk...`) and half of 162 (`TestAWitnessOnAnOldDisk...`).

## Properties that had no test, and have one now

Each new test fails with its mechanism taken out. The others that were run beside it passed.

| property | was tested by | mutation | new test |
| --- | --- | --- | --- |
| A voucher is for the very segment that was synced | in part, `TestAReceiptForAnotherVersion...` | a builder keeps a name's "synced" bit when another segment becomes live under it | relay `TestNoBuilderVouchesForASegmentBecauseItSyncedAnotherOfThatName` |
| What is promised again is kept for a whole lifetime again | `TestAKeeperTakesAnAgeBack...` | a revived segment is vouched for, and not written afresh | replica `TestASegmentThatComesBackIsKeptForAWholeLifetimeAgain` |
| What links pieces to the chain is on the relays' disks | `TestABatchIsNotFinalUntilRelaysHaveItsMark`, whose replacement stops its relays cleanly | no sync of heads as notices are deleted; no reading of heads at a start | node `TestARelayHasEveryHeadAfterAPowerCut` |
| Nobody can make up the link between a batch and the chain | `TestOneRelayIsEnoughToBringBackAMarkAndNoneCanMakeOneUp`, whose replacement brings its own check | a fetched head's hash is not compared with its child's parent; all of validator's and comet's tests passed | validator `TestNoBuilderOrRelayCanMakeUpAHead` |
| A batch that may be of another branch is not served | the tests of setting it aside, whose replacements ask only the validator's `Linked` | the node ignores `Linked`; all of node's tests passed | node `TestABuilderServesNoBatchThatNoHeadsLinkToItsTip` |
| A giver gets at most half of an heir's rate | `TestNoBuilderHandsOn...`, which forbade it | an unbounded portion | relay `TestEndlessBequestsAddNothingToAnOverload` |

`TestEndlessBequestsMakeNoHeirsClientsLate` is not empty: it fails when both the portion and the places in a segment are unbounded, and passes if either is left.
**Still not caught:** unbounded places alone, and an heir that takes no credit for what it salvages. The other bounds hide both.
Nor is a stored head that doesn't fit, where the builder should read its notice instead; the hash is checked again after that, so it can cost only time.

## The rest

| change | verdict | how |
| --- | --- | --- |
| relay: no success on receipts from liars or from memory (4 tests) | replaced, as strict: `TestNoSuccessUntilOverAThird...` and vouchers_test.go. Seven tests fail if a failed write counts | mutated |
| relay: a silent keeper | mechanism deleted; `TestARelaysOwnBuildersCannotStopOrSlowItsAnswers` | by name |
| relay: merges and piles of proofs (7 tests), copies that age (2) | mechanism deleted; replica `TestASlowDisk...`, `TestReplicasGoAfter...`, relay `TestReplicasGoOnce...` | read |
| relay: `TestNobodyDeletes...`, `TestAnHeir...`, reminders, `TestASeatsNextKey...`, `TestABuilderHandsOnAVoidSegment...` | as strict, with a builder in the keeper's place | read |
| relay: `TestASalvageHasNoClientRefused...` | stricter: no mark, and every item must arrive | mutated |
| relay: the flood of replays; a twin's included item; node's recovery from a replaced batch | stricter | read |
| store: copies through a power cut | replaced by `TestReplicasSurviveAPowerCut...` | by name |
| peers: leaving, excusing and forgiving (3 tests) | mechanism deleted; `TestLatenessCostsFewLinksAndNeverTheFirstBuilder` | mutated |
| marks in deposit, roster, witness and validator (8 tests) | mechanism deleted; `TestOneRelayIsEnoughToBringBackHeads...`, `TestOneBuildersHeadsShow...`, and the power cut above | read |
| deposit and validator: dealing again | replaced by `TestARelayThatIsBackIsGivenWhatItHasMissed`. Its pace of one batch a block went with it | read |
| comet and validator: batches that were set aside are withheld; the liar is impersonated; the awaited lock | as strict, with the node's new test above | mutated |
| marks that became assertions: 19, 44, 95, 141, 185, 192, 225, and the other halves of 135 and 162 | stricter | read |
| verify: bug 53's mark | its case remains in the same test, and `TestABuilderKeepsAndFetchesTheHeads...` has the mend | read |
| p2p: bug 67's mark moved to edge | stricter: the guard is engaged | read |
| chain: the bytes of a tag | the same 9 bytes an item | read |
| vouch, wire, stepfuzz, hostile, siege, follower, the protocol's vectors: new keys and messages | as strict | read |
| sim: busy time counts the kernel and steals; the trace ends at a replica | as strict | read |
| mocks in client, api, observe and the browser's tests; `Missing(0)`; virtual listeners; paths of scenarios | no assertion is looser | read |

## Three scripts of the outside check

Each was played once on real processes at c790b18b and once at dc2b026, three side by side on four cores that were 80 to 85% busy.

| script | dc2b026 | now | cause |
| --- | --- | --- | --- |
| `only-tags-are-left` | no item lost | 7 `replicated` items never included | **A loss beyond the fault model.** They were pending at relay 0 and all four builders, and the script wipes those five at once. At dc2b026 they came back from peers' copies |
| `most-builders-forget` | 35 stories never ended | 18 | **Only time:** [bug 13](../bugs/bug-13-all-clocks-ahead.md). After halts of 18 and 29 s, endings are about 47 s late, and the checker stops asking first. It still fails its mark of 4, which was left alone |
| `a-slow-survivor` | no miss of promise 23 | 42 `unconfirmed`, all included later | **Only time:** [bug 240](../bugs/bug-240-too-many-unconfirmed.md). For about 9 s the four wiped relays say `undecided` of new items, while three wiped builders catch up from the slow one. `undecided` was a success at dc2b026 |

The first guess about the seven items was that they were in a lost batch. They were not: the checker had read every batch.

The judge of promise 9 demanded an item whatever became of the builders' disks. It now counts, and does not blame, an item whose relay and every builder were down at once and came back on disks from before it was sent.
On the saved record all seven are misses again if one builder keeps its disk, or if one goes down only after the others are back. That is weaker than dc2b026 by exactly this case, as the system is.
