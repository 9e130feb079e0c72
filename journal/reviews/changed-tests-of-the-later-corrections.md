# Tests that changed after ff4df61

This goes on from [the earlier list](changed-tests-of-the-corrections.md). Each verdict is by someone who did not write the change, from the differences themselves.

## Clocks (bugs 13, 41, 42, 53, 87)

- chain/leap_test.go: watches have a stride, and two expected failures became assertions. Stricter. A hostile proposer is allowed one stride for each leap, which is the new rule.
- TestBuildersThatStartedAtDifferentTimes… now sets `Unbacked` itself. Alone that is narrower; two new tests on whole nodes check that the mesh sets it. As strict.
- TestClocksThatAreAllAnHourAheadLoseNoItem: three named violations with bounds, where it excused a whole promise and three more. Same scenario and seed. Stricter.
- relay/custody_test.go: bug 87's test lost its mark and has four cases; the test of a near false date asks for one more item. Stricter.
- TestTimeliness lets a block arrive early by its round's lead. That is looser, and right only because voters now wait. The wait had no direct test; TestNoBuilderVotesForABlockLongBeforeItsTime is one, and fails without it. Together as strict.
- The two tests of the echo went with it, and no block may now be older than two ticks at all. Stricter. TestALongWayLetsNoProposerDateABlockBack can't fail on the old code as it stands, since the delay that it would have to set is gone: its expected failure there is what showed the bug.
- embed's test derives its round from the way by another divisor, since the round now gives the lead. Same delays. As strict.
- The lab's time of sealing on real processes: WEAKER, and replaced. It was computed from the builder's own, possibly skewed, wall clock, so a vote that came too soon was hidden and a skewed builder could be misjudged. It is now by the true clock, and a vote before then is observed and counts instead.
- The simulator's time of sealing is the same moment as before; its chain is a model, and always computed it. As strict.
- conformance: `verify` is given --heads-from, and three marks are gone. Stricter.
- lives-that-just-miss-a-block moved to the regressions with only its mark removed. Stricter. builder/share_test.go: mechanical.

## Backlogs (bugs 15, 28, 73, 74, 77, 95)

- `TestABuilderFitsInItsMemoryWhateverIsProposed` lost its mark, since the ledger is smaller. It has 26 hostile blocks where it had 20, and the same bound of 2 GB. Stricter.
- Its helper `fullBuilder` now prices a census too. That is zero in the two older tests, which are as strict as before. The case that still fails has a new test, marked for bug 15.
- `mute-peers-at-a-long-tick` moved from the open scenarios to the regressions. Only its mark and its comment changed. As strict.
- A test in `builder/propose_test.go` came with a trial for bug 15, and went when that was undone. Nothing older was lost.
- `sharded-long-cut`: only its comment changed.

## Lost batches (bugs 18, 26)

- node `undealt` is `piecesGone`: deals pass and withdrawals fail, since a builder that can't deal now serves nothing. The batch is still lost, and the four tests' assertions are the same. As strict.
- node `TestABatchIsNotFinalUntilRelaysCanRebuildIt`: the mark is an assertion, with two more. Stricter.
- node `TestAFinalBatchOutlivesTheBuildersDisksWithinTheHorizon`: no longer waits for the piece before the wipe. Stricter.
- node `TestWithEveryBuildersDiskLostARestartedRelayStillWitnessesTheChain`: the mark is gone; wants 503 with its reason for the batch and its item, and `incomplete`. Stricter.
- validator `TestABuilderDealsWhatItStoppedTooSoonToDeal`: the old expectation holds with the tip witnessed, and a second case has two that are not, which must be dealt again. Both are exact. As strict.
- chain `TestAfterALossAVerdictEndsEachStory` is `...TellsOnlyOfLaterBatches`: its mark asked for a denial that a census can't truly make. The relay's test now wants the story ended. As strict together.
- chain `TestTheTagsOfARatedBlockFitInARelaysBoundOnBytes`: only the mark's number, by the author's note.
- wire codec_test.go (not in the note): a denial's new fields are in the round trip. Stricter.
- conformance: a by-chance mark is gone; `builders-disks` has the same steps, and `builders-rebuilt` is new. Stricter.

## Resends, twins and damaged batches (bugs 19, 39)

- relay/resend_test.go, `resend`: reads the answer that the client gets, where it read the relay's own taking of the item. Since answers wait for receipts those differ, and the promise is about the answer. As strict.
- The same, two checks that a new item is `accepted`: now `accepted` or `covered`, and no refusal. The story moves on while the answer waits, and `undecided` still fails. As strict.
- `TestARelayThatCannotTellANewItemFromAnIncludedOneTakesItAndFindsOut`: wants a new item cleared by the time of its answer, and now checks the `undecided` answer while no builder answers, which it ignored. Stricter.
- p2p `TestNoPeerMakesARelayThatTakesNoCallsBelieveInATwin`: no longer an expected failure, and its liar replays a true signature for another challenge, which is a better lie than a bare run. Stricter.
- node TestDamagedBatchesThatNobodyElseHasAreReportedAndLeftOut: also asks for each damaged batch, and wants it refused, before the same report. The old test relied on the list's reading all of them, which it does not if the index finds one first. Nothing promises that damage is found unread. As strict.

## Receipts (bugs 25, 38, 102)

- audit, acknowledgements: own sync within 1 tick, success within 2 (3 disturbed), the miss printed. Narrow: one row, capped, tested at both edges, and a Go test fails when the miss goes. Accepted.
- audit, an item that its relay synced is owed everything whatever its client was told: stricter, and hides no lost item. Accepted.
- audit, `unconfirmed` counts as a refusal at ticks under 1 s unless the relay lacked keepers. Accepted.
- audit, long tick: the bound left out overloads, so any number passed there, unprinted, and counted towards the 90%. WEAKER; TIGHTENED, with a test. At a long tick they still count towards the 90% and `min_accepted`, with a MISSED line (bug 102); docs/guarantees.md now says so.
- 6f5739f: widened the 18-minute-old bound for slow provers after it failed a test. Never wider than at 78d4fcf. Loose: 52% allowed where 18% are seen; 93% for flock at 3 s, where 86% are seen. Accepted as bug 102's mark; the README's row now gives those figures.
- audit/lost.go and conformance `lost_with_disk`: each only removes an excuse. Stricter.
- load generator: takes the sync's time from the relay's header. Overstating it brings the six ticks forward, and the whole wait is bounded by the client's clock. No load, seed or timing changed. Accepted.
- conformance timetables and scripts: `unconfirmed` is a refusal, counts against 125% and not towards 90%, and is followed to the builders. Accepted.
- 45bbfd3: clears stalls only in the checker's own forged record. No verdict on a run changes. Accepted.
- `TestARelayThatWasRemovedUnawaresAcceptsNothing` reads the client's real answer. Right.
- Flood tests, `stage.Submit`, damage, app, trace and resend tests, the page's fourth relay, the alert at 1 s: as the journal has them; the last two are real costs of bug 102. Accepted.

## Witnesses and locks (bugs 44, 45, 56, 94)

- `TestARelayGoesByItsPeersOnlyIfItHasNoBuilder` (witness) asserted bug 45's rule. Its successor keeps the first half, and requires that a relay with no builder takes nothing until f + 1 builders have spoken. Stricter.
- `TestPeersCannotMakeARelayWithNoBuilderTakeABatchAsWitnessed` (45) and `TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch` (44): each mark became the opposite assertion, with the same set-up. Stricter.
- `TestARelayThatHasGoneBackTakesTheReplacedBranchNoMore` (94): the mark became an assertion. It runs longer, which gives the attacker more time, and also requires the true tip and fourth notice. Stricter. It gave `Beware` the true parting, which the node did not know; a new test uses the node's own figure, and found a hole.
- `TestOperatorsReleaseBuildersThatAreLockedOnALostBlock` (56) also takes the block out of each record, so that every copy is gone. Its assertions are unchanged, and its old fault is now a test that must pass. As strict.
- `TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed` and `TestABuilderThatReturnsWithAReplacedBranchGoesOverToTheWitnessedOne` (node) put one node on a memory disk, and add a start from a crash. All earlier assertions remain. As strict; that one node no longer goes back on a real file system there, which the fault runs on real processes still do.
- Not in the author's note: the new `TestARelayWithNoBuilderEndsAStoryOnlyOnTheBuildersWord` had traded "the story is not final" for "the batch is not taken as witnessed". It now asserts both.
- Not in the note, and mechanical: the wire's round-trip test has the denial's new field, and the follower's test jury a new method.

## Admission (bugs 40, 83 to 86, 101, 103)

- `credit`, `TestLargeItemsUseMoreCredit`: it pinned bug 86, and was replaced by a test that the largest items at the rating are neither an overload nor deferred. Right, but the old one was all that kept large items within a relay's bounds on bytes. `TestTheLargestItemsKeepARelaysBoundsOnBytes` now has those bounds, as bug 114.
- `credit`, `backlog_test.go`, `gate_test.go` and `TestInvariantsHoldWhateverIsHeard`: new signatures, the same values. As strict.
- `conformance/known.py`: the mark of `large-items` is gone. Stricter.
- Three scenarios of bugs 40 and 101 moved to `scenarios/regressions`, and one of bug 84 has a new comment. No seed, load, time or limit changed. Stricter.
- `experiments/admission`: the losing `forecast` gate is charged a middling size for each item. The gate that is in use is judged as before.
- `an-overload-hides-in-a-small-rating.toml` was new, and passed only by a mechanism that was fitted to trials. That was taken out, and the scenario is an expected failure of bug 84, with nothing else changed.
- `relay/admit_test.go`: the fix of bug 103 had dropped the check that a submission without `sent=` which sat through a stall is refused. That was weaker, and hid a false overload. The fix is undone, and both tests are as they were.

## The scripts' judges, against their first form

Someone who wrote none of it compared every judge in `conformance/verdicts`, and the clients, rig and scripts, with those that first ran at 2efa78f. No limit, timing, load or seed of an original script had changed.

| change | verdict |
| --- | --- |
| Bug 25: `unconfirmed` is one more refusal | **Weaker, and mended.** Items that are taken behind a cut used to get 200, and were followed. Now nobody asked for their stories, resent them, or judged 8, 11, 12 or 14 for them. `a-quiet-relay-wakes-ahead` judged no item at all. They are followed again, and owed everything while their relay keeps its disk |
| Bug 25: six ticks count from the sync | **Right, but it blinded promise 17,** which still compared the deadline with the answer. A whole run printed `not checked`. Mended |
| Bug 25: windows of 21 and 22 | **Weaker, and mended.** They counted an item anywhere between its sending and its answer, which had moved by the wait for receipts: about 3 points each way. They count to the sync again, and `unconfirmed` counts against the ceiling. One record then broke 22 (bug 85) |
| 5: a 404 is right from 50 ms before the `decided` event | **Stands.** The item is no longer pending, and a batch can be dated after its decision |
| 35: a 404 is right once a standing batch's date has passed the expiry of an item in no batch | **Stands,** as tightened before. The excuse for a lost batch's horizon is gone, which is stricter |
| 25: `expired` after `included` is excused if the named batch was read and lacks the item | **Stands.** That story has broken 25 or 26 already |
| 11: a hostile builder's batches owe no place. 43: bans and twins of hostile nodes. 23: a relay that is being drained | **Stand.** They apply only to scripts that came later, and nothing is promised there |
| 32: an early `undecided` counts, but not while a relay that has just started finds out | **Right,** and stricter than the original, which ignored it. The excuse has no deadline of its own; 33 ends it |
| Stricter: 7, 12, 25, 27, 33, 40, and 45 to 51 by every row; the new 19 and 44 | **Right.** In two whole runs only 19 gave a miss that was no bug: see below |

Holes that the original had too, now closed: 9 was judged only for items that outlive two blocks, and never with no chain; 14 excused every item whose relay lost its disk within 20 s; 5 excused a 404 by any batch that nobody had fetched; the heights in an account's list, and the ID in a builder's story, were not judged.
A mark by chance now names a kind of miss, and no longer a whole promise.

**Items that are never included.** In `churn-builders-disks` about 600 of 2,000 expire, and no promise breaks. The judge is not blind. They live 4 to 15 s, and five times the chain stands for 10 to 15 s: while half or more of the builders are down, and for up to 11 s more, which promise 41 allows.
In the record that was traced, none of 597 had a batch between its sixth tick and its expiry, and each ended as `expired`, finally. The check now prints that reason.

## The judges, the rig and CI

Someone who wrote none of it read the differences, up to 17284f4, and ran nothing. No seed, load, fault or time of an existing scenario changed, and no test is newly skipped. Four changes were wrongly looser. Their mends are reviewed in the last section.

### Wrongly looser

| change | verdict |
| --- | --- |
| verdicts/items.py, promise 13: `expires_too_soon` was right up to 3 s and a block interval | **Looser, and wrong.** That rejection is bug 41, and the audit had just lost the same excuse. A documented limit is still a broken promise. The bound is 3 s again; `shortest-lives-8s` judges its own offers by it, and is marked |
| verdicts/facts.py, promise 32: an early `undecided` is excused after `unconfirmed` too | **Looser, and wrong without a deadline.** That answer hides the story, so some excuse is needed. But such items once got 200 and were judged, and now could be `undecided` for life. A doubt now ends within 12 ticks of being able to ask, as in the audit |
| checks/admission.py and rig/observers.py were left asking for a 200 | **Looser by omission.** What a relay takes behind a cut is now `unconfirmed`, so timetables no longer sampled those stories during the run, nor judged those resends. They do both again |
| sim/client.go: every unconfirmed or unanswered item is `Unsure` | **Looser, and wrong for a relay that kept its disk.** The simulator reads that relay's own record, where `undecided` means only that it has given the item up. In a partition that passed. The excuse is now for lost disks only |

### The rig

| change | verdict |
| --- | --- |
| rig/faults.py, nodes.py, network.py, play.py, roster.py, tap.py: one rig | **As strict.** Each fault does the same things in the same order, and a pause still waits 1 s before its backup. Timetables keep their prover, environment, log files and seed, and scripts theirs. Readiness is polled every 30 ms, not 50. Nodes that stop together share their 10 s, which is stricter. Cuts now add up, and no timetable has two at once |
| run, report.py, summary.py: one command | **As strict.** Every check is still called and has a promise's number. The test vectors, the forgeries and "enough was seen" still fail a run, and busy cores excuse no timetable. Its 400 s count from its start. Promise 53 also needs 37 |
| scenarios.py: `builders-disks` shares its steps with the new `builders-rebuilt` | **The same steps.** CI plays the same seven timetables |
| plays/: two renamed, twelve added; `removed-while-cut-off` takes a number of peers | **As strict.** It cuts off the same two relays, and now passes because they acknowledge nothing. Bug 38's mark went to the new script with three |
| rig/watchers.py: `verify` is given `--heads-from`, and three marks of bug 53 went | **Follows the fix.** It must still accept what stands and refuse what was replaced. No script now runs it without the flag |
| rig/watchers.py, clients.py, record.py: `unconfirmed` items are followed, and clocks start at the sync | **Stricter** than counting from the answer. The wait is the relay's word, but it can't move the start past its answer |
| rig/observers.py: the last sweep no longer stops at `undecided` after a loss | **Stricter** |
| spec/messages.py knows `Keep` and `Receipt` | **As strict.** Neither has a proof, and their bytes count. Their fields are not read |

### Timetables' checks

| change | verdict |
| --- | --- |
| `overload_is_held`, `batches_are_kept`, `stories_end` and `ready_in_time` are split | **Nothing is lost;** each part has a forgery. Lost batches, and stories that never end after one, now fail: stricter |
| `unconfirmed` is a refusal; it counts against the 125%, and not towards the 90% | **Right** |
| `damage_is_reported` | **Stricter:** the old cases, and any node whose every file was flipped or truncated. The run no longer has to show a denial, only a report, which is right since copies now prevent denials. So the older half of the check may have nothing to judge |
| `doubts_end` and `_able_to_ask` | **Stricter than no deadline, but weak.** A fault on any one builder, or any cut, starts the 12 ticks again. By its timetable, `chain` can fail it in only a few stretches, and most short-lived items expire first. The audit's rule is narrower: a third of the builders. The documents give no deadline |
| `coverage_verifies`, `inclusions_are_found_again`, `lost_with_disk`; the new `lost_batches_are_accounted_for` | **Stricter:** excuses went |
| doctor.py: the calm item is not of a relay that left; new forgeries | **As strict** |

### Scripts' checks and marks

| change | verdict |
| --- | --- |
| Promise 19: 12 MB more for copies, and pieces apart, up to 64 MiB | **Looser, and right.** The targets bound no disk, and these are recorded costs of bugs 25 and 26. The 64 MiB is the vault's own limit. The 12 MB is an estimate in the guide, so it shows only that copies don't pile up |
| Promises 5, 9, 14, 17, 21, 22, 25, 26, 32 otherwise | **Stricter,** or the same from the sync. An unconfirmed item that went with its relay's disk is owed nothing, which is right |
| A mark by chance names a kind of miss; those of bugs 25 and 26 went, as did the certain ones of 53 and 86 | **Narrower** |
| New marks by chance on old scripts: 22 in `overload-as-relays-return`, 40 in `all-wake-ahead`, 14 in `most-builders-forget-a-decision`, 23 in `churn-tiny`, 20 in `one-witness-*`, whose 23 is no longer certain | **Looser, and accepted as marks** of bugs 85, 13, 94 and 102, which have rows and certain tests. Each miss still prints as broken. None has a size, so a worse miss of that kind would pass. Promise 22 had no mark there before, and its miss may be a cost of receipts |
| Marks of new scripts, and of `builders-disks` | **Accepted.** "`not_ready`" under bug 19 covers new items too, where its row speaks of resends |

### The audit, the simulator and forks

| change | verdict |
| --- | --- |
| Acknowledgements may take 2 ticks at p99, or 3 with faults, and the sync 1 | **Looser than the target, and right only as bug 102's mark.** The miss is printed. It is the same in every scenario, so no run fails between 1 and 2 ticks |
| `unconfirmed` with too few keepers, or at a long tick, is no refusal | **Likewise.** The allowance at a long tick now follows the prover's price: less for the rated one, and nearly all for the published one, where it bounds little |
| Items count from the sync; a lost disk excuses no acknowledged item; `expires_too_soon` has its old bound; withheld stories are recorded; the run goes on for the last questions | **Stricter** |
| lab/load records an early `undecided`, and the audit gives it 12 ticks | **Stricter** than dropping it. It has no deadline in a partition, or while a third of the builders or relays are away |
| labnode and sim/chain.go: a block counts as sealed when its proposer may vote for it | **The same moment** as when the proposer held it back. It is now worked out from the block's date, so only the announcement bounds a date that is ahead; that check is unchanged |
| sim: copies and pieces are counted | **Stricter.** Pieces take no time on a line, so thin lines are a little kinder than real ones |
| `TestClocksThatAreAllAnHourAheadLoseNoItem`, the siege's test, the trace's pattern | **Stricter;** the last follows the new order of events |
| fixture/stage: `Submit` returns the relay's own sync | **The same moment as before** |
| `forks --known-bug` 26, 56 and 94 in CI, and 55 with hostile builders | **Stricter without the flag. CI passes what it passed before,** less an old replaced batch that no absent relay had heard of. A fork, a crash, a standstill, a copy that builders drop, and operators' help with no loss all still fail. But 26 excuses any batch that no builder kept, though `forks` harms no relay's pieces: in CI it would not notice if rebuilding stopped working. `builders-rebuilt` would, and CI doesn't play that |

### Scenarios, planted bugs and CI

| change | verdict |
| --- | --- |
| Five scenarios moved to the regressions | Only marks and comments changed. **Stricter** |
| `lives-shorter-than-a-block` moved to the open ones | The same workload under a stricter audit. It must fail in just that way, so it still shows that nothing accepted expires. **Stricter** |
| Four new open scenarios, three new regressions, two comments | No existing `known_bug` has more violations |
| experiments/mutants: seven follow the code, one is new, and they run side by side | **The same bugs.** A test that fails for want of time counts as a catch, so CI plants only those with no real time |
| .ci/run gains `least_slow`, `planted` and `rest` | **Stricter.** No step left the default list. `rest` had never been run |

## Changed by those who attacked the fixes

Someone who wrote none of these read each change since 17284f45, file by file, and ran nothing. No existing scenario's seed, load, fault or limit changed.

| change | verdict |
| --- | --- |
| `.ci/run` plays the regressions and the open scenarios eight at a time | As strict: the same files, in virtual time, and any one that fails still fails the step. |
| conformance: no block interval excuses `expires_too_soon` in the scripts, and `shortest-lives` fails a 422 for an item with six ticks left | Stricter. |
| `shortest-lives-8s` is marked as bug 41, for promise 13 | It follows from that check, and not from a change to the system. The mark hides any other wrong rejection in that script. What it accepts must still be included, and `shortest-lives-2s` has no mark. |
| conformance: in the scripts, an early `undecided` must end within 12 ticks | Stricter. The old excuse is otherwise the same. |
| conformance fetches the newest final batch before the recording ends | As strict: it records more, and excuses nothing. |
| the audit's bound on unconfirmed items at a long tick covers overloads | Stricter, since those had no bound. They join one pooled share, so a calm overload can thin it a little. |
| the simulator excuses an early `undecided` only at a relay that has lost its disk | Stricter. |
| the simulator deals pieces to overlapping groups | It follows the system. |
| on real processes, a batch's time of sealing is by the true clock, or its proposer's vote if that is sooner | As strict: the vote is now seen, where it was computed. |
| `stepfuzz` draws more kinds of message, and runs copies, pledges and searches | Wider, with the same seeds and checks. Each seed's run is a different one now. |
| `a-censored-relay-restarts` and `seed-3045076-starved-relays-are-late` moved to the regressions | Stricter. Only the mark and the comment differ. |
| `seed-9010151-refusals-outlast-an-overload` moved to the regressions | Only the mark and the comment differ. It passes by luck, as its comment says: bug 85 is not mended. |
| `refusals-outlast-an-overload`, `starved-relays-are-a-little-late` and `late-after-a-pause-under-a-delay` are regressions with another seed, marked | The seeds were picked to fail, and not to pass. The originals are kept, and must pass. |
| `an-overload-hides-in-a-small-rating` moved from the regressions to the open ones, as bug 84 | **A pass became an expected failure,** since the fix that made it pass was taken out. The file is otherwise the same, and is newer than ff4df61. Accepted. |
| `lives-shorter-than-a-block`, the one regression of ff4df61 that is now marked | It moved earlier, when the audit lost the excuse that had let it pass. Not looser. |
| the mark of `builders-short-upwards-for-longer` gains "an item was never covered" | **Looser.** After a fix for bug 82, its seed has 7 pairs late and 13 never covered, where it had 23 late. By its author's count those items were included first. One that misses its blocks still fails the run. |
| the comment of `slow/sharded-long-cut` | No limit changed. |
| relay: the two tests of a resumed relay | They are again as at ff4df61, with bug 103's mark, since its fix was undone. |
| relay: a story that only peers call witnessed must not be final | Stricter. |
| relay: the twin's set-up is shared, and its rival segment has a second item | The same assertions. |
| peers: every stranded standby must be taken, and bug 75's mark is an assertion | Stricter. It follows the fix. |
| node: the removed relay has a wary start first | Stricter. The old assertion follows it unchanged. |
| node: the test of damaged batches asks for each before it waits for the report | A changed workload, and the test was wrong: damage is promised to be reported when it is read. The counts are the same, and none of the three may be served. Accepted. |
| deposit: 32 seats, of which the same 14 are held | The same groups and assertions. Shared vaults have a new test. |
| witness: `undealt` has 16 seats for each builder, mostly vacant | The same assertions. It keeps bug 26's mark by moving to the case that is left. **The old case, two seats and four builders, was left with no test of a liar.** |
| p2p: bug 67's expected failure dials from many addresses, behind the guard, and skips off Linux | The same assertion, and CI is on Linux. **It shows little:** on two cores or more its 2,048 dials are too few for the guard to act, from one address or from many. |
| edge: the guard's new tests skip if they can't listen, or the kernel refuses the filter | **Too loose:** a malformed filter is refused too, so they would skip and not fail. They also call `count` themselves, so nothing shows that `Accept` does. |
| edge: the guard's new tests skipped on any refusal of the filter, a malformed one too, and nothing showed that `Accept` counts | **Too loose; mended.** They skip only if they can't listen or the kernel has no such filter, and a new test accepts a dial. |
| conformance: the timetables follow an unconfirmed item during the run, and judge its resends | Stricter. A lost disk's excuse now counts from the relay's sync. |
| `published-prover.toml` is marked as bug 89, for the wait's p99 | **A scenario that once passed is an expected failure:** 4.04 ticks, where 4 are allowed. The journal has the same figure at 2efa78f. No limit or seed changed, the README says that it fails, and CI never ran it. Accepted. |

After that review the guard's tests skip only where the kernel has no filters, and a new one shows that `Accept` counts.

## Found by a last reader

Someone who wrote none of them read the audit's and the timetables' changes again, and the marks of bugs 119 and 120. Neither of these is mended.

- `conformance/checks/stories.py` also excuses an early `undecided` after an `unconfirmed` answer. **Looser,** and bounded only by `doubts_end`.
- The marks by chance of bugs 26, 119 and 120 cap neither the count nor the length of a miss, and 119's also excuses builders that kept their disks. They touch no scenario that CI plays.

## With the last mends of bugs 13 and 94

| change | why |
| --- | --- |
| `TestRelaysThatStayUpVouchForTheTimeOfBuildersThatRestart` is now `TestBuildersThatRestartOnMachinesThatStayedUpCloseExpiriesOnTime` | Builders no longer take the relays' word, which lost items. The same outage and bound hold where their machines stayed up. **Where those restarted, a case that passed is an expected failure** of bug 13. |
| `TestAChangeThatAFalselyDatedBatchGrantsIsInForceOnceTheClocksAreMended` and `TestARelayThatOnlyAReplacedBranchRemovedStarts` have lost their marks | The first now drafts its blocks by the roster, and checks the very tick. The second requires the relay to be ready on the witnessed chain, and not only to start. |
| The test of a relay's new key waits for a witnessed batch before it starts the old one | Only then must that start be refused. |
| conformance counts an empty amendment among the amendments | Nodes do. It still may change no seat. |

## Salvage (bugs 38, 39 and 126)

| test | change |
| --- | --- |
| `TestARelayThatWasRemovedUnawaresAcceptsNothing`, an expected failure | It asked for a refusal, since the item could not be included. The relay still acknowledges, and `TestTheKeepersCarryWhatARelayAcknowledgedAfterItsRemoval` asks that the builder gets every such item. |
| `TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarriedOrCalledLost` | It passes, and is no longer marked. `TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarried` asks for more, and is. |
| `TestAnItemWhoseSegmentsNameWentToATwinIsCalledLostAndTakenAgain` | It asked for `lost`, and inclusion after a resend. `TestARelayPutsTheItemsOfASegmentWhoseNameWentToATwinInAnother` asks for inclusion with none. |
| `TestAnAmendmentThatEverybodyHearsOfLateEndsNoLink` | It told that a void segment was gone by its item's not being covered. Now the item must be covered, in another origin's segment, and no relay may have the void one. |
| conformance: `removed-with-two-peers` | Its mark is gone. |

## With the fixes of bugs 15, 41 and 118

| change | why |
| --- | --- |
| peers: in `TestNeedWinsAPlaceOnlyAtHomeAndOnlyNowAndThen` a guest may take a better-ranked stranger's place | It forbade what bug 118's test demands. A guest may do so only once in its period, and never to a feed that the layout chose. |
| peers: the builders that `connect` and `TestWhatAPeerMayDoDependsOnlyOnWhoItIs` play now subscribe | They declined, by the zero value, and the test demanded that they keep their places. `TestABuilderThatNobodyDialledDoesNotPushOutOneThatDeclines` keeps what still holds of those. |
| `lives-of-one-block-interval` has lost bug 41's mark, and is a regression | Stricter. Its load and seed are the same. |
| credit: the memory tests price a census by all that its draft allocates | They added 40 bytes an item for a list that no longer exists. Garbage now counts too. The bound is the same, and bug 15's mark has moved to a recount. |

## With the fixes of bugs 119 and 120

- `conformance/verdicts/items.py` and `checks/stories.py` take `expiry_ms` 0 in a final `included` story, but only from a relay that has lost its disk or never took the item, and only after a builder has lost its disk. That answer was a 503. Its height is judged as before. **Looser** by just that.
- The marks of bugs 119 and 120 are gone, and so is that of bug 26 in `most-disks-lost`. `only-tags-are-left` is new, and must break promise 28. It may break 35, for the items of a lost batch that the check never fetched.
- `verdicts/chain.py` excuses a list that lacks a lost batch only if it says `incomplete`, and no longer excuses a 404 or a pending story for one. **Stricter.**
- The fixture `piecesGone` blocks a frame with `wanted` only if it has no piece, since one with a piece is now a deal (bug 133). As strict.

## With bug 140

- `TestABuilderJoinsAfterPruning` tells its builders that every batch is witnessed, since they prune no other. Its assertions are the same.
- It and the other two tests with `keepOne` also put on the disk that every batch has long been served, since a start no longer assumes that. `TestBatchesThatAreWitnessedLateAreKeptFromThen` now runs a whole keeper, with restarts, where it called one function. It allows a minute more for the pruning, and no less for the keeping.
- `spec/messages.py` takes the bit `fresh` in a Beat, which the protocol gained with a fix of bug 13. Without that, every timetable with a chain broke promise 18.

## With bugs 135 and 141

- `spec/messages.py` reads past the flag `blank` in a pledge.
- When the operator in `tidewater forks` chooses a chain, it also deletes the builders' `roster/fork`, as the guide now says. When it acts, and what is judged, are the same.

## With bug 147

- `TestAPeerThatDolesOutVerdictsIsNotTheOnlyOneAsked` has a census of 128 leaves, where it had an empty one, whose one leaf would now end every doubt. Its limit and its assertion are the same.

## Two checks that were wrong

- `conformance/verdicts/sealing.py` excuses a 404 for a proof by an unserved batch from when that was announced, if its date is later. The judge was wrong: a date may be ahead of its decision, and served batches were already judged so. The tester who met the false alarm proposed this.
- For a short time the simulator held its first block until the load began, which changed every run and failed three scenarios. The simulator was mended, and no scenario.

## A review of the changes from 79e6110b to c813be9f

The sections since "With the last mends of bugs 13 and 94" are by the changes' authors. Someone who wrote none of them then read each, file by file, and ran nothing.
No existing scenario's seed, load, fault or limit changed, and no rule of the audit. What is not named here is as strict, or stricter.

| change | verdict |
| --- | --- |
| Builders whose machines restarted close expiries late | **A pass became an expected failure** of bug 13. Accepted: the old rule lost acknowledged items, and this one only delays `expired`. No other pass became one. |
| Both judges take `expiry_ms` 0 | **Looser, and it was too loose:** any builder's lost disk would do, with no batch lost. Now the chain must have given up that height. |
| peers: a guest may take a better-ranked stranger's place | **Looser,** as bug 118's fix needs. The test would also let it push out a relay in need at its home, if that has a spare place, or an earlier guest. The code does neither. |
| peers: the builders that the layout chose now subscribe | **A narrower workload,** since the old one demanded the bug. No random test now bounds the links while those decline. |
| The test of a relay's new key waits for a witnessed batch | **Narrower, by its timing.** Before that the old key now starts, which bug 94 needs. That it accepts nothing is shown only on the stage, by `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`. |
| `amended_as_asked` counts empty amendments | **A little looser:** it takes any number, even with no false date. |
| `sealing.py` excuses a 404 from an unserved batch's announcement | **A little looser, and right.** A builder that has announced a batch no longer holds its items. |
| `only-tags-are-left` may break 35, and 31 and 23 | New, and accepted. The mark of 35 has no size, and also hides a miss in a batch that was not lost. The marks that went hid more. |
| `wiped-witness-first` must break 41, as bug 100 | Not listed above. Accepted: that halt replaces the loss of final batches (bug 135). |
| The memory tests' price of a census | As strict. It counts all that a draft allocates, the bound is the same, and the worst share that is copied is a new case. |
| Salvage | Stricter, but for one thing: a removed relay's test still demands `lost`, which is now false of what its keepers get included. Bug 38's row says so, and **no expected failure shows it.** |
| The miser's census has 128 leaves | As strict. One leaf a tick still can't end its doubts in 12. |
| Bug 44's mark of a replaced batch, bug 13's of most relays' word, and two of bug 118 are assertions | Not all listed above. Stricter. |
| The simulator proposes early, and sizes pieces as a dealer does | Not listed above. It follows the system. Early blocks touch only intervals of over 4 ticks and up to 6. |
| The stand-in prover takes a part from an aggregate | Not listed above. It follows the relation, and five new forgeries must fail. |
| The searches leave out the attack `declining` | Not listed above. Their seeds draw what they did, so no search tries it. |

Bug 100 had no expected failure that CI runs. It now has one, as does each other open bug.

At c813be9f, two broken promises in [outside-8.txt](../results/outside-8.txt) had no number, row or mark: 19, for a relay's disk in `power-and-proofs`, and 2, for items that were announced long after their expiry. Those are now bugs 153 and 152.
These bugs were called closed, though their files name a case that is left: 9, 10, 17, 23, 29, 57, 134, 138, 140, 142 and 143. Those of 10, 17, 134, 140 and 142 can lose data or give a wrong answer.

## After that review

- `segments_keep_their_seats` failed `hostile-shards`, since honest keepers now [salvage](../bugs/bug-39-two-processes-one-key.md) the items of a peer's rival segment. It allows another seat only for an item that the hostile relay is recorded to have put in such a segment, in the same shard and in a later tick.
- Somebody who did not write that change read it: it is **a little looser, as salvage needs,** since for those few items it takes any seat of that shard in any later tick, and not only a keeper's; for every other item and shard it is as strict.

## With bugs 152 and 153

- `only_valid_items` and `verdicts/sealing.py` also fail an item that is announced after its expiry, and the doctor forges one. They are only stricter.
- `TestCopiesSurviveAPowerCutUntilTheyAreReplaced` lists its folder after a power cut, where it listed it before one.
- `TestNoEvidenceIsServedThatTheCutoffHasPassed` has one more assertion. The older tests of a removed relay read its own record, which still has `lost`; clients get `removed` (bug 154).

## A review of the changes from c813be9f to f838368e

Someone who wrote none of them read each, file by file, and ran nothing.
No existing scenario's seed, load, fault, limit or mark changed, and no rule of the simulator or its audit. No test was deleted, and no pass became an expected failure. What is not named here is as strict, or stricter.

| change | verdict |
| --- | --- |
| `segments_keep_their_seats` allows for salvage | **A little looser, and accepted.** The old rule forbade what bug 39's fix does. The excuse comes from the hostile relays' own record, and not from what nodes say. It takes any seat of the shard, and no forgery of the doctor's tries its edges. `roster`, which also failed the old rule, has no recorded run with the new. |
| `TestBatchesThatAreWitnessedLateAreKeptFromThen` runs a whole keeper | **A changed limit:** pruning may take 12 minutes, where it had 11, since bug 140's fix looks once a minute. Accepted: a batch must still be there after 10, and now across restarts too. It has one witnessed height where it had four, so **nothing here now shows that an older height goes while a newer stays.** |
| `keepOne` puts on the disk that every batch has long been served | As strict. It sets up what a start used to assume, and the three tests' assertions are the same. |
| Both judges take `expiry_ms` 0 only at a height that was given up | Stricter. |
| Both judges fail an item that is announced after its expiry | Stricter, but only for clients' items. The hostile relays' own expired ones are still excused. |
| The test of copies lists its folder after a power cut | Stricter about deletions. It would miss a stray file made after the last sync. |
| `TestSubmitWaitsForNoBuilderThatIsShutOut` | Not listed above. Stricter: its two cases stay, beside two more. |
| `replacedUnawares`, `lockTheLast`, and the fixtures' `astray` and `long` | Not listed above. Their old callers get what they did. |

Two new scripts, `builder-before-its-prover` and `pieces-missed-and-needed`, [failed](../results/outside-9.txt), and have no mark. CI plays neither.

Six new tests run in real time. All wait for a state, and none sleeps and then asserts. The likeliest to fail on starved cores is `TestALockThatComesLateFailsNoHonestTurn`, which must get its trick to work before its limit.

## Two looser checks, mended

- `amended_as_asked` takes an empty amendment only where its date has fallen back from the last one's.
- `TestEachBatchIsKeptFromWhenItselfWasWitnessed` shows again that an older height is pruned while a newer stays.

## With bugs 38, 134 and 163

- `TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarried` lost its mark. The stage has no services, so the test now makes the node's calls to the heirs. A test of whole nodes has the real ones.
- `TestARelayThatMissedAChangeOfEveryBuildersKeyHearsOfIt` lost its mark, and its restart with `--join`, which `TestARelayFindsTheOnlyBuilderUnderItsNewKey` has. It now asks for the chain's height too, and has a wary relay.
- `TestABuildersNextKeyRebuildsABatchFromThePiecesOfItsLast` lost its mark, and has liars. `Withdraw` takes a check, for which the older tests pass one that takes anything. The validator's stand-in for a group first offers a batch that is made up.

## With the last fixes of bugs 15, 17, 23, 26 and 57

| change | why |
| --- | --- |
| `TestABatchThatIsTooLargeForItsGroupIsNotFinalUndealt` has moved from `validator` to `deposit`, with no mark | The error that it planted is gone. It now deals such a batch, and gets it back. `TestNoBatchCountsAsDealtWhileAnEarlierOneWaits` still covers any deal that fails. |
| `TestBuildersWithNoRelaysOfTheirOwnGoByThoseThatAreLeft` is now `TestBatchesBecomeFinalThoughOneOfTheFewBuildersWithRelaysIsSilent` | It wanted one builder's word to do, which was the bug. The same builder is silent, and a guest deals too. |
| `TestBatchesComeBackFromBelowSomeThatWereNeverDealt` has an earlier life of the builder | That life deals and marks. Its old second case, with no mark, is still expected to fail, as `TestABatchComesBackThoughItsRelaysLeftJustAsItBecameFinal`. |
| `piecesConn`, in `node`, reads the longer header | It bars the same requests. |
| `TestABuilderFitsInItsMemoryWhileItRecountsSuchABlock` has no mark, and scales the recount's room with its sample | It priced what a small census keeps, times 104, which can't show a bound. It now takes the greater of a whole census that fills the room, and the most that is alive during one that doesn't fit. The 2 GB and the other terms are the same. |
| `TestRivalsThatNoBlockHasShownUpCostTheChainLittle` has no mark, and a lost round shows its rivals up | That is the fix, which a test in `validator` shows. The relays, rates and bound are the same. The mark has moved to the same relays in groups of 50. |
| `TestALockThatComesLateFailsNoHonestTurn` has no mark, and its trick counts once the builder has seen the prevotes | It no longer locks. The old test runs beside it under a new name, with its mark, and with builders that don't heed the others' rounds. So does `TestALockThatOneBuilderWasShownFailsNoFurtherTurns`, which needs the lock. |

## With the later fixes of bugs 135, 141, 143 and 162

- Three expected failures became assertions. `TestAWitnessThatLostItsDiskHelpsToWitnessNoOtherBranch` has two more cases, `TestARelayHelpsToWitnessNoRivalThoughNobodyHasTheLink` is as it was, and `TestBuildersOnOldDisksNoticeWithinSixTicksThatTheyHaveLostTheJury` allows two ticks fewer.
- The outside check's reader of a Beat knows a pledge's new flag.
- No script that rolls a relay back has changed, but the relay can now tell that its folder is a copy.

## With the rigs' old disks, and the forged links

| change | why |
| --- | --- |
| A rollback, in conformance and in the lab on real processes, puts the old files back into the same folders | A relay had come to notice the copy, so the fault was weaker than it had been. It is a snapshot again, which no node can tell. `forks` restores only builders, and the simulator's disks have no birth, so neither has changed. In the lab a wipe in the 10 s before a rollback still shows. |
| Conformance's power cut keeps the folders that survive it | It made them anew, so a relay took its own disk for a copy. The same bytes and names are lost. |
| The forgeries that add a link give it their own beats and proofs | They took those of the busiest link in 5 healthy seconds. If no link had a proof then, one raised an `IndexError` and four went unnoticed, which failed the run. The two extra proofs are now exactly a tick apart, on each of two connections. No check has changed. |

## With the tenth outside check

[outside-10.txt](../results/outside-10.txt) traces each of these misses to its bug. CI plays none of these scripts.

| change | why |
| --- | --- |
| The scripts' judge of promise 33 reads every answer of a story | It read only the last, so a story that ended late passed if the run lasted. Only stricter. |
| A mark in `BY_CHANCE` has a cap on its misses | Only stricter. The older marks have none, as before. |
| New marks by chance: bug 13 in `most-builders-forget` and `one-witness-wiped`; 19 in `every-copy-of-a-batch-is-lost` and `wiped-witness-first`; 86 in `builder-before-its-prover`; 94 in `pieces-missed-and-needed`, `a-new-key-loses-its-disk` and `churn-builders-disks`; 102 in `churn-syncs` and `pieces-missed-and-needed` | **These runs failed, and now pass as known bugs.** Each mark is for one kind of miss. |
| Promise 15 in `all-wake-ahead` is marked by chance, and no longer as certain | It broke in two runs of three. The mark now excuses one kind of miss, where it excused the whole promise. |
| A mark by chance for bug 19 in `only-tags-are-left` | Somebody else met it once, in a run that is not saved: a new item was `undecided` for 6.06 s, after the same fault as in `every-copy-of-a-batch-is-lost`. |

## A judge that looked into the next overload

`overload` failed promise 23 in a full CI run at 5cc0342. Its first overload's sends ran 4.5 s behind the schedule, so the 10 s that are judged after it ended at 57.5 s. The second overload begins at 56 s. The four refusals that it printed, of 15, were from 57.2 s on.
The judge was wrong to call those "after an overload". Its window now ends where the next overload begins. Every other moment is judged as before, and no load, time or limit has changed.

## A review of the changes from 569f1ecd to 5cc03421

Someone who wrote none of them read each, file by file, and ran nothing.
No existing scenario's seed, load, fault or limit changed, and no rule of the audit. One scenario lost its mark, and is now a regression. No test was deleted without a successor, none is newly skipped, and no Go test's pass became an expected failure.
What is not named here is as strict, or stricter.

| change | verdict |
| --- | --- |
| The judge of promise 33 reads every answer, and two scripts get a mark for it | The judge is stricter. **The marks are wrongly looser.** A story that ends late and one that never ends are the same kind of miss. So `one-witness-wiped`, which failed for one story that never ended, now passes with 100; and `most-builders-forget` with 315, where the old judge saw 1 and 4. The two should be different kinds, with the large caps only for the late. |
| Marks for `32: undecided for`, in three scripts | **Looser than bug 19 needs.** They cap how many items, and not how long, so an item that stays `undecided` for a minute passes. The README says about 10 s. The mark of `only-tags-are-left` rests on a run that is not saved. |
| The other new marks by chance | Looser, and accepted: each is one kind of miss, with a cap. That of `churn-syncs` is 20, where 2 were seen. The mark of promise 15 in `all-wake-ahead` excuses less, but no longer notices a mend. |
| `TestALockThatOneBuilderWasShownFailsNoFurtherTurns`, and bug 23's expected failure, set `unwarned` | **A switch that turns the newest fix off.** Accepted for the first, which needs the lock to test the older fix. The second does not delay the others' word, but ignores it, so it would not notice a mend within `lockComesLate`. `TestALockThatComesLateFailsNoHonestTurn` runs with the fix on, and the same bound. |
| `TestRivalsThatNoBlockHasShownUpCostTheChainLittle` calls `ShowUp` itself | The same bound, with a genesis of 160 relays where it had one. Accepted. But **no Go test shows that a node connects the validator's `ShowUp` to the builder's,** and the validator does without it silently. |
| `TestAWipedRelayFindsAStoryWhoseBatchWasWitnessedLate` lost its mark | Stricter: it wants `included`, and nothing else before. It listens for 30 blocks, where it did for 15. |
| `TestABuilderFitsInItsMemoryWhileItRecountsSuchABlock` measures another way | Accepted. The limit is the same, and it scales the room as it does the sample. It looks only when a batch is read, and at the end. |
| `TestBatchesBecomeFinalThoughOneOfTheFewBuildersWithRelaysIsSilent` has a second dealer | An easier case, and accepted: that one dealer did was bug 26, and the test beside it now forbids that. |
| The test of a batch that is too large moved to `deposit`; that of bug 38 calls the heirs itself | Accepted. The first plays the real thing, and a test of whole nodes has the second's calls. |
| Rollbacks and power cuts keep their folders | As strict. The same bytes are lost, and a node has no more of a hint than it had. |
| The doctor's forged links | As strict. No check changed, and the extra proofs are as few as can break the rule. |
| The reader of a Beat takes a pledge's new flag | As the format needs. It refuses other flags. |

Each bug that is called open has a row in the README, and an expected failure that CI runs. These cases are left, and the README has none of them:

- [Bug 179](../bugs/bug-179-in-neither-list.md), closed: a builder that the block has not reached still has the item in neither list. That is a wrong answer.
- [Bug 185](../bugs/bug-185-a-chain-spliced-from-two.md), closed: a builder serves both branches until its pass ends, and nothing shows the fork if the link is gone.
- [Bug 191](../bugs/bug-191-a-wiped-relay-speaks-for-the-jury.md), closed, leaves a false 404 to bug 135, whose row speaks only of replaced batches. [Bug 143](../bugs/bug-143-a-quorum-that-has-forgotten.md), closed, does not count a pledge's time on the way.
- [Bug 142](../bugs/bug-142-forgotten-before-it-ended.md), closed: a shelved story may never end, and a relay with a full shelf says 503 of every unknown item.
- [Bug 23](../bugs/bug-23-one-turn-fails-the-rest.md), open: its row leaves out the builder that has an older lock.

`long-cut-with-a-backlog` and `two-builders-rolled-back` [failed](../results/outside-10.txt) with one seed, and have no mark for that. The second is bug 192. CI plays neither.

The new tests that are likeliest to fail now and then all run in real time:

1. `TestALockThatComesLateFailsNoHonestTurn` waits until the others have left the round, but not until the slow builder has heard so. If that word is late, what is left of bug 23 fails it. It should wait for the word.
2. `TestALockThatComesBeforeWordOfTheNextRoundFailsNoHonestTurn` must get its trick to work before its limit, and then lose the round.
3. `TestATwinWithNothingToHandOnSeldomTakesTheOthersLinks` counts dials against the clock.
4. `TestABuilderKeepsEachCensusOnItsDisk` and `TestAnAccountsListsMissNoItemThatExpiresWhileItsBlockIsDecided` need a block to take an item with 2 s or 1 s to spare. Both try again for a minute. The second also passes if either list gives any error.

### What was mended after that review

The next section has the verdicts on these.

| change | why |
| --- | --- |
| The two tests of a lock that comes late | They release the slow builder only once it has heard both others leave the round. A turn counts only if that builder was really held. Nor does it count if a builder with no lock prevotes for no block in the next round, as it does after a timeout. A builder that locks is never excused so. The bounds are the same. |
| `TestABuilderKeepsEachCensusOnItsDisk` | It sends three items at once, with 2, 10 and 40 s to spare. Any of them makes a census. |
| `TestAWipedRelayWitnessesNothingWhileAnotherMayKnowBetter` | It waits until the builder has the batch that must be withheld. On a slow disk it could have got a true 404. |
| `TestAWitnessOnACopyOfItsFolderCannotVouchThatTheChainHasNothingMore` | It waits until the relay that is copied has heard of the chain, as it did for the other. |
| Promise 33 has two kinds of miss: `ended late` and `never ended` | Only the first has the large caps. `most-builders-forget` may have 4 of the second, the most that was seen: its clients stop asking 30 s after the last expiry, and bug 13 can take 40. `one-witness-wiped` may have none. |
| Promise 32 has a kind for doubts of over 40 ticks | No mark excuses it. Like the kind for 12 ticks, it counts only time in which the relay could ask. |
| `TestABuilderHearsOfTheRivalsThatItsValidatorFinds` is new | It shows that a node connects the validator's `ShowUp` to the builder's. |
| The README's row for bug 23 | It names the builder with an older lock. |

The other new tests that run in real time were read for such races, and left as they are.
The two tests of a late lock then passed 26 times each, 16 of them under the race detector on two busy cores. The other changed tests passed four times so. The new one fails if the builder is not told.

The five scripts with those marks were played once. All 281 late stories ended, and no doubt passed 12 ticks. Doctored records fail for both new kinds.
**`wiped-witness-first` failed, for a kind that has no mark:** a wiped relay said `undecided` of an included item three times, which breaks promise 31. That looks like bug 19, and was not traced. CI does not play it.

The same reader checked four changes by somebody else. The window after an overload **stands**: only moments of the next overload leave it, and a forgery goes uncaught if it shrinks to nothing. The tests of an account's lists and of the page that signs again are stricter, and `silence` only gathers what two tests did.

## A review of the changes from 5cc03421 to f5820f50

Someone who wrote none of them read each, and ran the changed Go tests of `comet`, `node` and `relay`. No script of conformance was played, and no browser.
No scenario, seed or step of CI changed. No test was deleted or is newly skipped, no pass became an expected failure, and no assertion's bound is wider.

| change | verdict |
| --- | --- |
| The two tests of a late lock try a turn again | **A little looser.** The bound is the same, and the wait for the others' word is right. But any prevote for no block by a builder with no lock excuses the turn, whether or not it timed out. A bug that casts one only now and then would pass; one that always does would run into the limit. It should be excused only a whole `ProposeTimeout` after that builder's last vote. No turn was tried again in 24 runs. The test failed 5 times of 5 without the fix, and as often if `abstain` keeps the lock. |
| Promise 33's `ended late` and `never ended` | The judge finds the same misses. The marks are stricter in number: 4 and none may never end, where 315 and 100 could. **But `33: never ended` names no state,** so `most-builders-forget` now excuses a story that stays `accepted`, `covered` or `expired`, which failed before. It should name `undecided` and `included`, as the other marks do. |
| Promise 32's kind for over 40 ticks | Stricter. It sees only doubts before the item's expiry, with no fault for 20 s. A longer doubt across a fault is still of the marked kind. |
| The window after an overload | It judges less, and rightly: only moments of the next overload leave it, and only if sends ran over 3 s behind. |
| `TestABuilderKeepsEachCensusOnItsDisk` | Another workload: three items at once, where it sent one after another. The same assertion. As strict. |
| The two tests of witnesses that wait for a height | As strict. Each waits for what it had assumed, and then does as before. |
| `TestAnAccountsListsMissNoItemThatExpiresWhileItsBlockIsDecided` | Stricter: only the refusal for a block that is being decided excuses the lists, where any error did. It now waits for batch 1 first. |
| The page that signs again | Stricter. Two more clicks follow the same four. |
| Fourteen tests of `relay` run side by side, and `silence` | As strict. The first are in virtual time, each on its own stage, and passed together under the race detector. |
| Four tests of `node` at once | As strict. It is more load, and only below four cores. |

Nothing was seen to fail now and then. The likeliest is `TestNorDoThoseOfABuilderThatTheBlockHasNotReached`, an expected failure in real time: four builders, of which one never proposes, must take an item with 1 s to spare. It tries for a minute.
It and the five other new or changed tests of `node` passed six times each, under the race detector on two cores.

Both looser changes were then made as the reviewer proposed. The lock tests excuse only a prevote that comes a whole `ProposeTimeout` after that builder's last vote, and the mark names its states, with caps of 3 and 1.
The page's tests, and that of a relay that waits to be admitted, now share their first lines with new ones. Their steps and assertions are the same.

## With keepers that bequeath (bug 38)

- `TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayHasStopped`: the mark is an assertion, with one keeper where it had two, and also after a restart.
- `TestAFormerKeyGetsNothingCarriedThatIsUnprovenOrDeclined` refused any other seat's segment, which a keeper must now hand on. It refuses another shard's, and `TestNobodyHandsOnTheSegmentOfAKeyThatHasItsSeat` a member's.
- Their helper `bequeath` counts the members that took items, and not the takings. With three givers these were the same, since only one gave.

## With short lives, and a builder that is excused (bugs 183 and 192)

- `TestARelayThatKeepsRestartingLetsGoOfWhatHasLongExpired` and `TestABuilderThatWasCutOffWithItsRelaysGetsThemBack`: each mark is an assertion, with the same load and faults.

## With `final` waiting for the mark (bugs 26 and 134)

These are by the developer who made the change. The next section has the verdicts.

- `TestABatchComesBackThoughItsRelaysLeftJustAsItBecameFinal`: the mark is an assertion. Its builder was told that the batch was witnessed, and lived for 250 ms. Now it is told of the pledges, and lives until it says that the batch is marked, which must take no time. `TestABatchIsNotFinalUntilRelaysHaveItsMark` shows that nothing is final before.
- `TestABuildersNextKeyReadsTheMarksOfItsLast`: the mark is an assertion, for a key that was handed its seat. A new marked test has a group that is too small, and another test shows that a replaced key's marks are still not believed.

## A review of the changes from f5820f50 to 07f662f1

Someone who wrote none of them read each, and took two guards out to see their tests fail. No script of conformance was played, and no browser.
No scenario, seed or step of CI changed. No test was deleted or is newly skipped, no pass became an expected failure, and no limit is wider.

| change | verdict |
| --- | --- |
| The tests of bugs 143, 179, 183, 187 and 192 that lost their marks | Stricter. Each mark is an assertion, with the same load, faults and bound. |
| `TestABatchComesBackThoughItsRelaysLeftJustAsItBecameFinal` | Another timing, and as strict. The life still ends as the batch becomes final, which is now at its mark, and it gets no time where it had 250 ms. That rests on `TestABatchIsNotFinalUntilRelaysHaveItsMark`, which fails if the node doesn't wait. |
| `TestABuildersNextKeyReadsTheMarksOfItsLast` | **A narrower case,** and accepted: the key is told that it inherits, and the README has the other cases. It now checks the head too, and forgeries. But **no test shows that a node sets `Inherits`,** and the dealer does without it silently. One should rekey a lone builder, wipe it, and ask for a batch that only a mark can place. |
| `TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayHasStopped` | Stricter: one keeper must do, also from its disk. |
| `TestAFormerKeyGetsNothingCarriedThatIsUnprovenOrDeclined` | It allows another former key's segment, which is the fix. The refusal of a member's moved to `TestNobodyHandsOnTheSegmentOfAKeyThatHasItsSeat`, which fails without that guard. Accepted. |
| `bequeath` counts members, not takings | As strict: still exactly two. `TestAnHeirCarriesOnceWhatSeveralHandOn` bounds the copies. |
| The tests of a late lock, and the mark of `most-builders-forget` | Stricter, as the last review proposed. The caps of 3 and 1 add up to the old 4. |
| The validator's other builders answer `chain-head` with nothing | As strict. They answer the other services so, and a builder that has leapt now asks. |
| The relay that meets a second witnessed branch; the Python wallet's streams | Stricter. Each has one more case. |
| The reader of a Beat, and the codec's test, take a pledge's `clock`; the simulator's disk keeps a checkpoint's counts | As the formats need. |
| Shared first lines in the tests of the page, of a removed or waiting relay, and of heads | The same steps and assertions. |

`removed-with-its-keepers` and `removed-beside-two-builders` are new, and their misses fail a run. But `conformance/summary.py` doesn't count them for promise 46, as it does the two older scripts of bug 38. It should.

## Fewer networks side by side

At 7447a13, five of CI's seven timetables failed in one run, while the machine's host took half of its cores' time. In the first four the checker itself stood still for over two minutes each.
They broke promises 19, 21, 22, 23, 34, 47 and 49, by refusals, late answers, a clock that was 1 s behind, and a restarted relay that lacked a segment. That is no verdict.
Two of the large ones now play at once, where four did, and before CI's other steps. No scenario, judge, limit or seed changed. CI takes about four minutes longer.

In the next run, at fcaf646, the host took up to 68% during `no-chain` and `chain`, which broke promises 17 and 23. It took 2% at most during the other five, which passed.
So each group now waits, before it starts, until the host takes under a tenth. Nothing is played again, and a group that is starved once it has begun still fails.

## With reminders (bug 38)

- `TestAnItemIsCarriedThoughItsHeirsRestartAsTheyTakeIt` said that the giver goes on running, but played only its first offers. It now plays its reminders too, and has lost its mark. Its old steps, with the givers stopped at the end, are `TestAnItemIsCarriedThoughItsGiverStopsAndItsHeirsRestartAsTheyTakeIt`, which is marked. A tester who wrote none of it found that it gave 30 ticks after the restart where it had given 20. It gives 20 again, which that tester judged as strict.

## Tests that failed when their process was held up

A developer ran the tests in real time while stopping and resuming the whole process at random, for 0.1 to 0.3 s on average, as a busy host does.

| Test | What was wrong, and the change |
|---|---|
| `TestABatchIsNotFinalUntilRelaysCanRebuildIt`, `TestABatchIsNotFinalUntilRelaysHaveItsMark` | They failed in 4 runs of 52. Each sent its item to a relay that had just started, and took it as `undecided`, 104 times of 104. If the item was in a batch before the search had cleared it, the relay said 503, as [the API](../../docs/api.md) allows, and the test wanted a story. They now first wait for the relay's 404. Then 96 receipts of 96 were `covered`, and 48 runs passed. No assertion changed. |
| `TestARelayWithANewKeyProvesThroughASocketAndItsOldKeyIsDone` | It failed twice, under the race detector on starved cores, and not in 25 runs by itself. It asked the builder for a final batch as soon as the relay said `included`, which a relay does before the batch is witnessed. It now waits until the builder serves that batch. No assertion changed. |
| `TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp` | It failed in 8 runs of 44, since the restarted relay held the first item too. The test waited for that to be final at the builder, but not at the relay. It now waits for both, and 50 runs passed. No assertion changed. |

Three more failures came on six cores with a load of about 100. They are not mended, since only a looser limit or a retry would help.
`TestReplaysOfAnAcceptedItemKeepNobodyOut` wants each answer in 1.25 s: the slowest took 0.2 s on idle cores, and 0.7 s beside a busy loop on each.
`TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp` sends one item only once, and was told `unconfirmed`.
`TestABuilderJoinsAfterPruning` took 56 s to offer an item that expires 60 s after its start.


## Evidence of a chain's first batch

Run by itself, `TestEvidenceOfInclusionVouchesForItsItemAlone` failed in each of four runs in which the first batch had an item, and in none of four in which it had none.
It asked a builder in the moment after that had served the first batch, when it can't yet know that it is current, and rightly says 503. In the whole package the chain is older by then.
`finalBatch` now takes the first later batch that has an item. No assertion changed, and nothing is asked twice.

`TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch` failed in about one run of ten on busy cores, with "two batches are final". The test puts a false notice on the hostile builder's disk.
If that builder went past it before it heard of the chain's tip, it told its own pool, and the harness took that for a fork. The harness now passes over that one head at that one builder, in this test alone. The honest builders are checked as before.

## A barred item after a restart (bug 228)

`TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp` wanted `covered` from a restarted relay, of an item that a lost batch may have had. That is bug 228's wrong answer, so the test hung once that was fixed.
It now wants the 503 that names the lost tags, and fails on any story. The relay must still hold the item, lose nothing, and have it included when the tags turn up.

## A height that was read too soon

`TestARelayThatOnlyAReplacedBranchRemovedStarts` failed once, with its process held up at random. It waits for the batch three above the wiped builder's height, and read that as 6 while the builder caught up.
Batch 9 was the old branch's last, and its pieces had not been dealt when the test stopped the relays, so it never came. The test now reads the height once the builder votes. No assertion changed.

## Two failures under the race detector

At 8628e78 two tests of `internal/node` failed in CI, while the simulator's packages kept every core busy and the host took 30% of them. No assertion or limit changed.

| Test | What was wrong, and the change |
|---|---|
| `TestARelayThatWasAwayCannotVouchThatTheChainHasNothingMore` | It stopped a relay that had saved no notice yet, which then rightly counted as away (bug 100). `newJury`, which other tests share, now waits until every relay has saved one. |
| `TestARelayThatWaitsToBeAdmittedIsLiveAndNotReady` | Its node never listened. It was given a port that had been let go, in the range from which the kernel serves every other socket, so that was most likely taken; its log was not kept. It now reserves one outside that range, as do `TestABuilderThatWaitsToBeAdmittedDeniesNoBatch` and `TestANodeOutlivesSIGHUPAndStatusNamesItsNetworkAndVersion`. |

The busiest packages that need no real time now have the detector in a step of their own, `race_virtual`, beside the simulations. Every package still has it once. Go ends such a package after 30 minutes, where it did after 10.

Two more showed when three runs of the tests shared one machine.

| Test | What was wrong, and the change |
|---|---|
| `TestBatchesCountAsMissingUntilEveryBuilderHasSaidThatItLacksThem` | A data race of its own: it changed the fixture's services with nothing to order that after an abandoned call. The fixture's `stop` now waits for such calls. It and two like it failed in 1 run of 180 before, and in none of 180 after. |
| `TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp` | Its set-up sent an item once, and twice was told `unconfirmed`, which means "send it again". It now does, and fails on any other answer, as a tester asked. So it no longer happens to check that the first answer is an acknowledgement. |

Five others failed once in that first, starved round, by their time limits, and passed in the second. They are unchanged: three of `internal/lab/runner`, `TestEveryDesignKeepsWhatItAnswered` and `TestDamagedBatchesAreReportedAndFetchedAgain`.
`TestReplaysOfAnAcceptedItemKeepNobodyOut` failed there too, and was not run again plainly in that series.

At 75e655b `overload` gave no verdict in CI, and so failed it: the host took up to 29% of the cores, and the clients fell to the rating. It now plays with no other network beside it, which takes two minutes more. Its load, limits and seed are as they were.

## A tester's verdicts on the changes since 9e12d21

They are by reading, from someone who wrote none of them.

- **As strict:** every test named above from "With reminders" to the two failures under the detector, and `TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch`. Each old test was wrong as its entry says.
  The two `TestABatchIsNotFinalUntil…` no longer play an item that is taken blind. In the barred item's test `covered` was true, but the relay could not know it.
- **As strict, and not named above:** `TestVerifyFailsAFinalBatchThatWasChanged` and `TestAFileCannotChooseAnEasierQuestion`, which share `finalBatch`; and the fixtures `handOn`, `newRuin` and `asker`.
- **Stricter:** `TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayIsDownAndHasItsSeat`, which has lost its mark; `TestCopiesSurviveAPowerCutUntilTheyAreReplaced`; and `TestARelaysKeySignsItsLeaveOnlyWhenItHasHandedOnAndThenAcceptsNoMore`.
