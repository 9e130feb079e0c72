# Are the tests as strict as they were before the seam?

**Problem.** The seam, orphans, aligned folds and bundles moved most packages and deleted some mechanisms. A test may be replaced only by one as strict.
So a reviewer who wrote none of the code compared the tests, judges, scenarios, marks and `.ci` with those of f369974. The review is a model's, and no person has repeated it.

**Method.** The diffs were read, and the sets of test names, marks and scenario files were compared. Nothing was run, so this does not say that any test passes.
A star marks what the change's author had not pointed out.

## Looser

| what | before | now | judgement |
| --- | --- | --- | --- |
| Promise 46, and `removed_keys_are_refused` | No batch has a removed key's item. | It may, if a client sent it to that relay. | A weaker promise, as the price of [orphans](../orphans.md). The product keeps less still: a thief's own items get in. \*The check has no time limit, and excuses a batch's part by what was announced under its name. |
| `TestNoBuilderVotesForWhatARemovedKeySignedAfterwards` | Such a block fails. | It fails only if it takes the segment's name. | The same weakening. `TestNoBatchHasWhatARemovedKeySignsAfterATrustingPeriod` tests its end. |
| `TestAFormerKeyGetsNothingCarriedThatIsUnprovenOrDeclined` | Nothing unproven, declined or of another shard is carried. | Nothing unproven or of another seat. | No application is asked any more. Not replaced, but for a bound on the amount. |
| `TestEndlessBequestsAddNothingToAnOverload` | Bequests and clients together stay within 125% of the rating. | One hostile builder adds at most 2,048 items to a block, and its bytes are bounded. | \*Not as strict: in the new test that is twice a rated block, and there is no overload. |
| `TestEndlessBequestsMakeNoHeirsClientsLate` | Covered in 4 ticks, near the rating and above it. | One item a tick is in the next proposal. | \*No test has bequests and a load together. |
| `TestNobodyHandsOnTheSegmentOfAKeyThatHasItsSeat` | Neither a relay nor a builder may. | A builder may. | Twins' segments need that. |
| `TestOfTwinsThatTheirAddressDoesNotTellApartOnlyOneAccepts`, the mark of bug 39 | One twin accepts. | All that both told as `replicated` is included. | The old test was wrong: nothing can pass it. The new one passes on the old code too, so only `TestEachBlockTakesAnotherTwinsSegmentsWhoeverProposes` shows a fix. Busy twins fail that, and under attack their items can expire: bug 305. |
| The outside check's `relays-forget` | No excuse. | Two `not_ready` are excused, as bug 361. | A fault test that passed has got a mark, and the system no fix. |
| `regressions/seed-3020051-all-builders-shed` | It passed, with no excuse. | 1.5% may end unconfirmed. | A fault test failed, and its limit was raised. The cause is not traced. |
| `open/an-overload-outruns-a-long-tick` | It showed 1.2% unconfirmed, and was then capped at 2%. | It shows 3.6%, and the cap is 4.4%. | The cap was raised to pass. At f369974 it had none. |
| `open/late-beside-censoring-builders`, `open/a-full-line-shows-late` | Seeds 1 and 3. | Seeds 3 and 12. | The seeds were chosen to fail. Nothing is lost, since the old ones must now pass, in files that are otherwise the same. Neither bug is fixed. |
| `regressions/seed-1-late-beside-censoring-builders` | | 60% may end unconfirmed. | No looser than its original, but its pass says nothing of `replicated`. |
| The sign "out of place" in `hostile/colluding_test.go` | Two kinds of message show it. | Five do. | It was widened to pass. It shows only that the attacker attacked, and the five are all out of place. No bound on the product moved. |
| `TestABlockWaitsForFewSyncsInARow`, which is new | 7 syncs. | 9. | Right: 7 needed [an unsafe saving](../syncs-in-a-row.md), which `TestDamageAfterAPowerCutNeverBringsBackACellsOlderValue` now forbids. The old code's 13 still fail. |
| The simulator's chain | Drafting and vetting cost 1.5 and 3 µs an item. | Less from 4 cores up: 0.375 and 1.2 at 8. | It follows a measured change of the product. |
| Placement | A node is told of twice its need in cores. | One that is alone has all; a gateway has the target's. | Two old regressions may get more cores on processes. |
| `TestALoggedItemOfARemovedRelayIsCarriedOrCalledLost` | Nothing was handed on, so `lost` was tested. | The text is the same, but the item is always carried. | \*Its second half is dead. `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost` has only void segments. |
| `TestWhatABuilderVouchedForIsCarriedOnceThoughItsRelayHadBeenRemoved` | The builder holds each item once, also after three offers have come to nothing. | It proposes each, in a third of the time. | \*"Once" is no longer counted here, only for one item in `TestRemindersHaveNothingSentAgainAndEndWithTheItem`. |

## Deleted with their mechanism

| test | replaced by | verdict |
| --- | --- | --- |
| `TestASalvageIsDoneBeforeItsItemsExpire` (a mark), `TestASalvageHasNoClientRefused...` | `TestTheNextBlockHasAllThatARemovedRelayAccepted`, `TestARemovalHasNoClientRefused...` | Stricter: the next proposal, not 120 ticks. |
| `TestASalvageGoesOnInAnOverload` | `TestVoidSegmentsAreProposedInAnOverload` | A stricter deadline, but \*a looser load: all but 24 items are judged before the overload begins, and those after 4 ticks of it. |
| Four tests of heirs that restart, are silent or are reminded, and `TestAnHeirCarriesOnce...` | Four with a builder as the heir | As strict. |
| `TestInALargeNetworkAnHeirSalvagesFasterThanItsShare` | `TestAFormerKeyGivesWhatOneRelayCanHoldAndThenItsEqualShare` | As strict. |
| `TestAnHeirThatRestartsAfterASalvage...`, `TestAnOrphanIsOfferedAgainIfItsHeirsSegmentGoes...` | Nothing | An heir makes no segment now. |
| `TestACheckpointSaysUntilWhenItsRelayMaySalvage` | `TestACheckpointOfFormat2MayEndWithATick` | As strict: the field is only read. |

## Stricter, or as strict

| what | verdict |
| --- | --- |
| The marks of bugs 230 and 280 are assertions. Two scenarios of bug 82 and one of 86 must pass. Bug 73's mark allows one violation fewer. | Stricter. The last two are by chance. |
| Every excuse of bugs 240 and 241 in `.ci` has a cap. Three files, and `experiments/hostile/run`, have none left. | Stricter. The outside check's and `search_test.go`'s still have no cap. |
| Only a witnessed batch stands in for vouchers, in the audit and the outside check. | Stricter. |
| "Gave an item up early" is split in two, and is about safety. | Stricter: the same stories fail. |
| `segments_keep_their_seats` has no exception. Hostile builders claim express routes, and lend for bundles. | Stricter. |
| `TestATwinsItem...`, `TestABuilderThatLeaves...` and three tests of removed relays wait less. | Stricter. |
| `TestWhatALifeFindsOnItsDiskOutlivesAPowerLoss` kills a life before any sync. | Stricter. |
| The tests of a hung folder, a hung log, metrics' names and the protocol's purity follow the code. So do signatures, fields and the wire's vectors. | As strict. |
| The audit's bounds, with no target named. | As strict. Those of `fast` and `large` are the targets' figures; fees, subscribers and fate are not judged. |
| Scenarios of up to 300 relays have the new ceiling, and so another network ID. No old file's limits or load changed. | Floods are larger. But an old seed need not replay the run that it was kept for. |
| `TestOverlappingBundlesEndAsTheChainSaysWhateverHappens` lets a restarted relay take its first step before it is asked. | Right, since a node does. |
| New marks: 305, 330, 360 and 366, and a scenario each of 15 and 82. | They are of new tests. |
| The 34 planted bugs are all there, and 5 more. Each one's text is in its file. That does not show that it compiles, or is caught. | As strict, but that `vote-for-void` plants the weaker rule. |
| The other 53 promises. | Unchanged. |

## Two arguments

**[Former builders](../former-builders.md): no design keeps both promises.** That holds: the two worlds look alike, and a lease would have to outlast any halt. Three things in it are too kind.

- It does not follow that *both* must be narrowed. A quorum's vouchers would give no wrong answer, and cost only time. The 130 s of wrong answers are a choice.
- A quorum that has spoken within a few ticks would cut those 130 s to those ticks.
- It does not take a third to leave. One former builder and 13 hostile ones are 14 of the relay's 40. And 14 with those 13 are a quorum, though no quorum has left.

Going over to a rival branch, and stopping for a fork, still rest on a third of a stale roster (`Tally.Attest`).

**[Pieces in turns](../pieces-in-turns.md) stay within the fault model.** They did not, unless "half of one honest builder's pieces" is read as its pieces *of that batch*. With 40 builders, two failures lost a final batch that f369974 kept; that entry has both.
At the worst height, with all the hostile nodes that the model allows, 8 more relays' disks lost a batch, where it had taken 977.
Turns were then withdrawn, with their own tests, which f369974 did not have. Dealing now differs from f369974's in its pace and in what it remembers, and the row has its old words.
No new test has the case that turns failed: over 8 builders, and only half of one group left.
