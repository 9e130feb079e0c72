# Bug 94: a batch that was never witnessed can be replaced

**Found by** people who tried to break the fixes of the first 89.

**How it showed.** Most relays were cut off while the chain went on. Builders then lost those batches, and made others with the relays that had been away. The relay that knew of the first branch had dropped its items,
and stopped for good when it met the second. A builder that returned with the first halted the chain: the others said that they were bound to a block.

**Cause.** No survey can find a batch that only absent nodes know of, so the replacement can't be prevented. But three things that can't be undone rested on such a batch.

| what rested on it | the fix | its test, which fails without it |
| --- | --- | --- |
| A relay took an item off its disk at the notice. | It keeps the segment in its checkpoint until that notice leads by hashes to a witnessed one. | `TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed` |
| Any two notices that contradicted each other stopped a node. | It keeps to its own until over a third of the builders name a witnessed batch against it. It then takes its disk back to its last witnessed batch, and starts again in the same process. Only two witnessed branches raise the alarm. | the same, `TestABuilderThatReturnsWithAReplacedBranchGoesOverToTheWitnessedOne`, `TestOnlyWhatIsWitnessedDecidesBetweenTwoBranches` |
| A vote doesn't name its block's parent, so the old branch's commits were good on the new one, for blocks that could never come. | A vote is dated after the last batch, and an older one doesn't reach consensus. | `TestTheVotesOfAReplacedBranchHoldNobodyUp` |

Starting again spares us an undo for the pool, the ledger, the roster and every cache. A builder only sets its batches aside, since the lowest may be the chain's, and it keeps the record of its votes.
A relay's pledge falls only if it was for the replaced branch. That is safe because a batch above the parting has its quorum without it.

Its test also showed that a relay which always got a notice after the pledges for it took nothing as witnessed. An early pledge is now looked at again: `TestARelayThatIsAlwaysBehindThePledgesStillCountsThem`.

**Afterwards.** In `two-builders-rolled-back`, `one-witness-wiped` and `fourth-builder-back-soon`, one run each on busy cores, every node ended on one chain and ready, and no item that a block owed was left out.
On idle cores, `two-builders-rolled-back` and `one-witness-rolled-back` ended so too. The check had counted a story's `included`, not final, in a replaced batch against its later `expired`, and now counts it once, as a wrong height.

**Cost.** Every node syncs one more small file for each witnessed batch. A relay holds the aggregate that had a settled segment until the batch is witnessed or its next checkpoint, and handing on takes until then. Neither was measured at full size.
Going over took 2 to 3 s, in which the node is not ready, and a request that was waiting gets the story as it stands. Two branches of which neither is witnessed raise the alert only after 60 ticks.

**Open.**

- `decided` events, and stories that say that they are not final, have named the replaced batches. Only holding them back until the batch is witnessed would mend that, and then they would say nothing that `batch` and `final` don't.
- If the old branch returns before the new one is witnessed, and 45% of the relays take it first, neither can be. A relay that changed its pledge could help to witness both, so operators must choose: with 45% pledged to the old one, the hostile tenth may have completed its quorum for a builder that served it and has since forgotten.
  `TestABranchThatReturnsBeforeItsRivalIsWitnessedHoldsUpNeither` is expected to fail. If the old one is witnessed instead, the builders go back to it, and have signed its next heights already.
- A builder signs nothing at a height where it has signed on the other branch. The chain waits if it needs that one, and its status says so.
- Old votes are told by their dates, so those of builders whose wall clocks were ahead still get through.
- A relay that starts in the usual way can be sent one replaced notice, and start again once. It must take notices before they are witnessed, or none would be.  `TestNoPeerMakesAStartingRelayStartAgain` is expected to fail.
- A node checks pledges by its own roster. If the replaced branch changed over two thirds of the builders' keys, it never hears of the witnessed one: `TestARelayHearsOfTheWitnessedBranchThoughTheReplacedOneChangedItsBuilders` is expected to fail.

**Attacked** by someone who did not write it. Each test fails without its mend.

| how it showed | the mend | test |
| --- | --- | --- |
| A starting relay, on the true chain, took one old replaced notice from a peer, and went back to its last witnessed batch. That took back pledges on which builders may have served later ones. | It keeps its tip unless that leads by hashes from what was contradicted. | `TestARelayKeepsItsTipIfOnlyALowerNoticeWasReplaced` |
| The peer could do that in each new life, for 130 s. | For that long the next life takes a notice below its tip only by its hash. It catches up one notice at a time, and takes none below one that is lost. | `TestAPeerWithAReplacedNoticeCannotSendARelayAstrayAgain` |
| It still could, if the relay had gone back below the parting: the replaced notices were then above its tip. | That life begins from a head that over a third of the builders name as witnessed, and goes up and down from there by hashes. It takes a peer's amendments only once they lead to the one that such a head names. With no such head it takes nothing for 130 s. | `TestARelayThatHasGoneBackTakesTheReplacedBranchNoMore`, `TestAWaryRelayTakesNothingOfAReplacedBranchWhateverItsLength`, `TestAWaryRelayTakesNoReplacedAmendment` |
| It took the branches to part just above its last witnessed batch. Old pledges for a later batch that both had, which a hostile builder can pass on, led it from there up the replaced one. | It goes on from a tip only once that is as high as its last life had got. Until then it follows at the pace of what is witnessed. | `TestAnOldPledgeLeadsNoWaryRelayBackToTheReplacedBranch` |
| In `tidewater forks --seed 3`, operators chose a chain in some runs. A builder was back with a replaced batch, and its engine applied the chain's next on top. It stops for that, and goes over once it hears what is witnessed, but meanwhile it said that the chain had forked and that it waited for its operator. So they stopped every node, and emptied its folder. | It says that it has batches of two branches, and raises the alarm only after 60 ticks. In six more runs of that seed none needed operators, and in four the builder said so for under 0.4 s and went over. | `TestATornBuilderRaisesNoAlarmUnlessNeitherBranchIsWitnessed` |
| A relay with a replaced amendment could not check the chain's commits or amendments, blamed its honest peers, and never went over. | While its last amendment is unwitnessed it blames nobody for those, and goes back once it stalls. So a forger is only rested in those seconds. | `TestARelayWhoseAmendmentWasReplacedBlamesNobodyAndGoesOver` |

A real relay with a replaced amendment that moved a relay went over, whether the chain had none or another (once each; the test took 34 s, and is not kept). `most-builders-forget-a-decision`, once, broke only the promise about `decided`.
A second signature after a rollback was attacked only by reading, which found nothing. An embedded engine is run again after one, which its documentation now says.

**A relay that only the replaced branch removed** would not start. It can't simply go back: without the builders' word, that takes back pledges on which they may have served batches. But it can get that word, since the nodes of the witnessed chain take its links.
So a key whose end is not known to be witnessed now starts, is not ready, and goes over like any other. `TestARelayThatOnlyAReplacedBranchRemovedStarts` failed before, for a seat that was vacated and for one that was given away. A real builder went over too (once; the test took 33 s, and is not kept).
The cost is that a key which really has left, and never heard that witnessed, runs and says so, where it would exit.

**Crashes within the rollback.** The two tests on real nodes now copy the disk before each rename or removal in it, as a kill and as a power cut would leave it, and start the node from one of the copies, or with `TIDEWATER_EVERY_CRASH=1` from each.
A builder went over from all 34. A relay told its item's true height from each of the first 50 or more of 116, and the run then reached its time limit. Neither branch had an amendment.

**Tried, and not kept.** Every start from a saved tip is wary, so that no peer can send it astray. After builders had lost their disks, the restarted relays then took no notice, since no builder could name one as witnessed without them.
`TestWithEveryBuildersDiskLostARestartedRelayStillWitnessesTheChain` and `TestARelayThatWasAwayCannotVouchThatTheChainHasNothingMore` both hung for their minute.

Less than that was built too: a relay takes a notice below its tip only by the hash in the one above. One with a saved tip was then not sent astray, but `TestNoPeerMakesAStartingRelayStartAgain`, whose relay has none, still failed.
And every relay would catch up one notice at a time, and take none below a lost one, to spare a restart of 3 s.

**Why the other cases stay.**

- *The replaced branch changed the builders.* The node would have to take the word of builders that it has seen replaced. Take a second run, in which that change was witnessed just after the node stopped, and was made because the old keys were stolen.
  The thieves and the node's peers can send it all that it hears in the first. If it goes back in one, it follows a false chain in the other. To act on an amendment only once it is witnessed is the same.
  So that mend would turn a node that waits into [one that is misled](bug-53-former-builders.md).
- *The old branch returns first.* Half of the relays are pledged to each. Take a second run, in which hostile relays completed the old one's quorum for a builder, which served it and lost its disk; and a third, in which they did so for the new one.
  Every honest node that is left has the same state in all three. To choose either branch replaces a final batch in one of them.
- *The restart.* A relay must take a notice before it is witnessed, or none would be, and that notice may then be replaced. So some relays must go back, whatever a start does.
- `decided` events and early stories say `"final": false`. To hold them back is to remove them.

**Attacked** by a tester who did not write it: the start of a removed key, on real processes. A relay that only a replaced batch had removed, or replaced, started and went over, and all its items were included. One that really had left exited on its own folder, and on an empty one said 503.

**Attacked** by a tester who did not write it. On real processes, a builder and a relay on a replaced branch were killed at random while they went over. They then served and witnessed the chain with another builder and relay down: one run.

**Left to try.** Nothing for lost data or a wrong answer. An undo in memory, for the pool, the ledger, the roster and every cache, would spare the 2 to 3 s of a restart.

**Stories no longer name such a batch.** They say `included` only when that is final: see [the options](../answers-that-say-what-is-known.md). What is left costs only time.

**Bug 512 is this restart.** `two-builders-rolled-back` [met it once](../reviews/review-from-outside-of-fates.md): 3.5 s, 14 refusals, and 3 requests with no answer. That script has no mark for it, so it can fail again.
`TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed` now counts the relay's starts, and expects to fail on the second.

## The two waits that never end

Both arguments above were checked again, and stand. These ways round them were worked out on paper, and none was built.

| idea | why not |
| --- | --- |
| A relay changes its pledge once so many are pledged to the other branch that its own can't have been witnessed. | That number is a majority, or one fewer. It would end only an exact tie, in which both sides could change at once, and so witness both. |
| A relay that has answered a survey pledges to no older batch that it lacked, until one is built on it. | It would prevent the split. But the relay would have to leave a branch before any rival is witnessed, and remember its answers across restarts. **This is left to try.** |
| No change of builders takes effect until it is witnessed. | Where every key changes, only the new builders can witness it. |

The status now names each wait, and its remedy: `TestABuilderNamesTheRelaysThatArePledgedToAnotherBranch`, `TestARelaySaysHowToLeaveABranchThatChangedItsBuilders`. The remedies were not played on real processes.

**Tried, and not kept,** for the first wait. A relay went over to the rival once the builders had made three more batches on it. That ended the marked test's wait.
But three tests of the tally then showed a builder taking a rival as witnessed, with relays that had pledged to the other branch: `TestHeadsShowARelayWhetherItsTipIsARival` is one. That replaces final batches, as the argument says. Nothing was built for the second wait.
