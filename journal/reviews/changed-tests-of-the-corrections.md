# Tests that changed with the corrections

Every test or check that was changed or replaced after 2efa78f, with the verdict of someone who did not write the change.
Four had been made weaker, and were restored or mended: the search's draws, promise 31, `drawn-turns-in-a-row`, and one excuse for a 404.

## Witnesses, and answers about the chain (bugs 1 and 43 to 47)

- follower/saved_test.go was deleted with the rule that it tested, and witness_test.go replaces it. Each old case has a counterpart or is the bug itself. As strict, but for one thing: the old test showed that hostile builders alone can't hold a batch up; now they can together with dead relays (bug 99, with an expected failure).
- Four tests of internal/node use a chain whose second relay seat is vacant, and two give up on the absent relay, since a chain of two relays now starts only with both. Assertions and limits are unchanged. As strict.
- test/checkpoint_test.go starts the second relay until the chain runs, and takes its checkpoint while the builder has a peer. It gains an assertion. As strict.
- The API's test of an unsure builder required bug 43 (a pending story), and is reversed. Stricter about denials; it no longer wants a 503 for a witnessed item, which is a true answer. Right.
- The set-up of TestABuilderThatWasLongAwayDrops... moved into a helper. Not compared line by line.
- The observer takes a `gap` with the reason `batches` as no problem. Such jumps were silent before, and other gaps still count. As strict.
- `forks --relays` has its own random stream, so old seeds draw the same. Its excuse for an unserved batch applies only when relays were taken away, and a relay's checkpoint now counts as served. Stricter for old seeds.
- `.ci/run restored` marks bug 55 in the scenario, and still wants exactly one standstill and nothing else. As strict.
- Conformance's lying builder names a made-up witnessed batch in place of `saved`, and passes on no pledge. As strict.

## The engine (bugs 2 to 8, 56, 62, 63, 68)

- `TestSIGHUPAfterALogWasClosedKillsNobody` was deleted with its subject: CometBFT's own log, which asked for that signal, is no longer opened. `TestANodeOutlivesSIGHUPAndStatusNamesItsNetworkAndVersion` still sends it to a whole node. As strict.
- The engine's harness keeps the consensus log on the disk that loses unsynced data at each stop, where it used the real one. Stricter.
- `TestABlockThatMayHaveLeftABacklogIsFollowedAtOnce` puts its segments in one row, since a shard may have only 512. Its counts and assertions are the same. As strict.
- `TestOperatorsReleaseBuildersThatAreLockedOnALostBlock` gained a wait, and the expected failure of bug 56. Nothing was removed. As strict.
- `TestPingsAreWithinABuildersShare`, new this round, sends 1,000 pings in place of 100,000, and still demands that they take 10 s. A hundred times stricter.
- `TestABlockOfEmptyValuesIsRefusedBeforeItIsDecoded`, new this round, had its limit raised from twice the block's size to three times, for the race detector. Checked: the detector doubles the one copy (2.01 times), and without the fix the test takes 43 to 200 times the size, and fails. It still shows the bug. Kept.
- Tests of the roster's queue changed only for a second result of `Queue.Add`. As strict.

## Clocks (bugs 9 to 14)

- The search's draws for network-wide skews, and two pinned hashes: changed so that builders' clocks jumped the other way. **Weaker; undone.** Basic seeds 43 and 51 failed because a jump of half a second was followed at once. The system now tries a jump before it follows it, and the old draws and hashes pass.
- `TestTheLogShrinksAndTheEndingIsKept`: waits 120 s for an expired item to leave the disk, where it waited 7 s. The old demand contradicts the fix of bug 10. It still wants the item out of the pools at the old moment, and now checks both relays. Accepted.
- `TestClocksThatAreAllAnHourAheadLoseNoItem`: new in this round, and replaces nothing. It lets late items and a standing chain pass while the false time lasts, which is the open part of bug 13, and still demands that no item expires. Accepted.
- The store's test helper, and conformance's reader of the Beat: mechanical. Accepted.
- `TestTheChainGoesOnPastAFalseDate` (expected to fail): the reviewer added a second case, with no restart. The first is as it was.

## Backlogs (bugs 15, 16, 40)

- `credit_test.go`, `experiments/admission`, and the fakes in `fetch` and `backfill` pass a row to `Waiting`, which now takes one. Each gives an old row or the segment's own. No limit, load or seed changed: as strict.
- `a-blind-relay-in-an-overload` moved to the regressions, since it passes. Only its comment changed: stricter, since it must now pass.
- `seed-3049862-too-much-accepted-in-a-delay` moved there too, and lost its mark. The scenario is the same: stricter.

## Lost batches (bugs 17, 18, 48)

- comet `wantResumed`: it required that an item which was never in the lost batch stay out, which was the bug. It now requires that item in, unless the notices are lost too, and compares the head's loss and bar exactly. Stricter.
- node `TestARelayTakesNoItemThatALossHasRuledOut…`: it also deletes the relays' notices, since nothing is ruled out otherwise. It keeps each assertion, and adds two. Stricter.
- conformance: the excuses for a 422 and for items left out after a loss are gone, and any bar fails. Stricter. "Includes what a lost batch could have" became "includes what a relay says was in it", which is now the right rule; no forgery exercises that new clause.
- conformance/outside: three excuses by the loss's time are gone. Stricter.
- conformance's sweep of stories stops asking about an `undecided` one only if it expires by the loss's time. That is exactly what `stories_end` excused before and still does. An earlier form stopped too soon, and caused a false failure. As strict.
- conformance's `coverage_verifies` allows a 404 for an item's proof once its batch was announced, also where that batch was then lost. The item must be named in that batch by its relay, and a later batch that has it takes precedence. It is the rule for any other batch, and such an item is not pending. As strict, though here it takes the relay's word, having no file.
- comet `TestABuilderThatDolesOut…`: its miser also sits on the new service for runs, without which it would not be a miser. As strict.
- `DraftWith`'s argument, two mutants and a query's new field: mechanical.

## Stories (bugs 19, 35)

- Outside check, promise 31: allowed a pending answer after a resend to a relay that had lost its disk. **Weaker: restored**, row and check, and the relay was mended. What remains has expected failures (bug 19).
- Outside check, promise 33: unchanged, but it judged only answers of 200, so the fix's new 503 could last for ever unseen. **Made stricter:** a 503 at the deadline now breaks it.
- A submission past its expiry expects `expires_too_soon` in place of `expired` (relay, wallet test, conformance): the issue asks for it. The same inputs, still one exact code. As strict.
- `expired` that was not final is `undecided` (client, relay and damage tests, conformance's `stories_end` and sweep): a new name for the same moments, and `expired` is now refused there. As strict.
- The audit: `expired` fails if the item is included, if it is not final, or with no chain; `lost` after a rollback has lost its excuse; an inclusion may come back only at its height. Stricter.
- The simulator asks a relay that has lost a disk as clients do, and records no 503; on real processes no 503 is recorded either. No answer is excused, but fewer are judged just after a restart. That a 503 ends is judged by conformance's `stories_end` and the outside check's promise 33. Accepted.
- Conformance has two new checks, and `stories_end` has lost an excuse. Stricter. The new `inclusions_are_found_again` stops at a resend, which the outside check judges.
- Conformance's last sweep asks 16 at a time, since a wiped relay takes a tick over each story that it must look up. The same questions, verdicts and deadline. Accepted; the wait is recorded as a cost of bug 19.
- Conformance's leave and change of key send SIGUSR1 first, as the guide now says. No check changed. As strict.
- `TestARelayThatLostAnItemSaysSoAndTheWalletSendsItAgain` starts the builder before it awaits `lost`, which the relay can't know sooner. Still only the wallet has the item. As strict.
- `TestABuilderJoinsAfterPruning` jumps 830 s in place of 300, since batches are kept for 790 s in place of 260. It must still prune. As strict.
- The leave test expects other words in one refusal. As strict.

## Turns (bugs 22 to 24, 30, 42, 57)

- `requireSameProposers` (comet): it compared the engine's next validators with a derivation that has gone; it now compares their priorities and proposer with what a starting builder deals. As strict. `TestTurnsAreDealt…` checks the dealing itself, and fails without it.
- "The chain stood still", in the audit and both conformance checks: the allowance for builders that are away is capped. Only stricter.
- `proposers-in-a-row.toml` moved to the regressions with its seed, load and limits. Its seats no longer have their turns in a row, so it shows only that seats don't choose the order. The case that it used to play is `open/seats-picked-for-one-height.toml`, an expected failure. Nothing is hidden.
- `TestTimeliness`: a block 2 s old in round 2 is now refused. Stricter; it fails with the old rule.
- On processes the lab records when the chain's batches are sealed. The check of a batch's time is stricter. Inclusion now counts a block from when it was sealed, as in the simulator, which can be up to a tick before its date: that is a tick kinder to the system, and right, since a block can't take what comes after it is sealed.
- `TestABlockHasLittleThatItsVotersMayLack`: known equivocators get 2,048 items, with the same tolerance. Stricter for them; it fails with the old share.
- `wantOnTime` (test/app_test.go): it wanted each batch's builder to be that of four heights before; it now wants the first in the drawn order. As strict, and it also checks the first four batches.
- Other edits to the engine's tests only pass the new `lead` on.

## `verify` and the roster (bugs 20, 36, 59, 70)

- `verify`'s tests give `--proof-only` for coverage and owners' batches. Why: without it those files now fail, as they should. **As strict,** and one also wants exit 3 without the flag.
- The takeover test names its forged item with `--item`. Why: it would be refused for lacking that, and prove nothing. **As strict:** its last step still wants exit 3 and the same words.
- `TestOneTargetsLeavingDoesNotVoidARemovalOfSeveral` admits a third relay first, since the last two may no longer go. **As strict:** the same removals and assertions.
- The guide's rehearsal keeps the replaced builder's folder. **Follows the guide.** A new builder on an empty disk is still rehearsed, by the one that joins next.
- The test of tags sets `Self`, which a tag now hashes. **As strict.**

## The outside checks, and the marks of open scenarios

- `coverage_verifies` excuses a 404 for an item of a batch that was lost before anybody fetched it. Why: that item has left the pool. **Sound:** the excuse needs a loss that the chain records, and a decision after the item was sent; the new forgery shows that another 404 is caught. It is looser only in that, with no story, any such lost batch will do.
- Both checks take an item as no longer pending 50 ms before its batch's `decided` event, since a batch may be dated ahead. **The outside check's is sound. The other was weaker, and is mended:** it went by the height alone, so the event of a replaced batch excused every 404 until its replacement. It now matches the batch's time too.
- The forgery `no_proof_for_a_pending_item` picks an item with three ticks left, where it picked one. Why: a batch may be dated two ticks ahead. **Sound;** no limit of a check moved.
- The forgeries on links use the busiest link between two honest relays. Why: they could pick a link that the checks leave out, and then went uncaught. **As strict:** the same forgeries must be caught by the same checks.
- The outside check exits with 2 for a miss on starved cores, and counts a node of 4 GB as crashed. **Stricter.**
- Its promise 23 excuses a relay that the scenario drains. **Sound:** only `roster-changes` drains, and a draining relay is meant to refuse.
- Its last sweep asks 32 stories at once. Why: one at a time it never finished where relays were unsure. **As strict:** the same questions and the same deadline, and no story gets longer to become final. Before and since, a story whose last answer is a 503 is not judged for promise 33.
- `turns-in-a-row` is unchanged, but since turns are drawn its six dead builders are no longer in a row. `drawn-turns-in-a-row` replaces it, but kept them down for 45 s where the old one had 75. **Weaker, and mended:** it is 75 s now, with the same network, load and bound. Both are played.
- `seed-3000350-idle-and-surrounded`: its mark went from "covered late" to "never covered", since its late items are now included first. Nothing else in the file changed. **Sound:** it still fails, and must fail exactly so.
- `builders-fall-behind-under-attack`, new in this round, lost its chain so that its mark doesn't turn on whether a late item is included first. **A change of workload, but no weaker on what it shows:** with no chain no pair escapes by inclusion. It no longer has the chain's load on the builders.
- `seed-3049862` lost its mark and moved to the regressions, as did `proposers-in-a-row` and `a-blind-relay-in-an-overload`, which had none. Only comments changed. **Stricter:** they must now pass. No other mark in `scenarios/open` had changed by f6e32bd.

## Changed by those reviewers, and checked by another

These were checked by reading the differences.

- `TestABuilderThatDolesOutLostBatchesCannotKeepTheChainHalted` failed once under the race detector. Its item expired 60 s after the test began, and on busy cores the set-up took 49 s of that, before any fault. The item now lives 45 s from the fault, where on idle cores it had about 50. The same miser and assertions. As strict.
- Two tests of fetching history, both new, await the blocks of their set-up in steps. No fault is under way then, and no assertion changed. As strict.
- `TestABlockThatIsDatedAheadIsHeldUntilATickBeforeItsTime`, which is new, required an early block to go out early, and that could halt a chain. It now requires the block to be held. Stricter.
- `TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed` and `TestTheChainGoesOnPastAFalseDate`, both expected to fail, gained an assertion and a case. Two set-ups moved into functions. As strict.
- The outside check's promise 33 also breaks if a story is still 503 at its deadline, and conformance matches a decided batch by its time as well as its height. Stricter.

## Changed last

- `TestALostBatchCostsNoItemThatWasNotInIt`, which is new, failed once on an overloaded machine, with items barred, and in none of 60 runs after that. Its builder had stopped 120 ms after two blocks in one tick, and the notice below the tip was then found nowhere.
  Relays pull the newest first, so by our reading they never had it, which is the open part of [bug 18](../bugs/bug-18-a-lost-batch-bars-other-items.md). The test now makes sure that a relay has every notice before it wipes the builder. 
  Someone who did not write that found it **weaker by itself**: the old test was right, and the new one steps round a real hole, in a loop with no bound. As they asked, the loop is bounded, and the hole has a line in the README and a certain
  expected failure, `TestARelayWhoseBuilderStopsBetweenTwoPullsHasNoHoleBelowItsTip`. When the hole is mended, the loop must go.
- The test of holding a block has its case of an hour again, which had been dropped. The same reader found the new arguments in the tests of `embed` and the engine as strict.
- CI runs the engine's tests under the race detector after the other packages, and not beside them. Beside them, two gave up waiting in one run and one in another. `TestABuilderJoinsAfterPruning` had then used 64 s before its last wait, and takes 17 s in all by itself.
  `TestAHostileProposersBatchIsNeverFinalized/expired` passed 36 runs of 36 by itself; that it too had starved is inferred. No test's limits, timing, workload or seed changed, and every package still runs.
- With the machine to themselves, but 32 at a time, they still slowed each other: `TestTheChainGivesUpNothingThatAnHonestBuilderIsServing` took 100 s to reach its last wait, and failed. CI now runs six at a time. Nobody else has reviewed that.

# After 24b9e9e

Again each verdict is that of someone who did not write the change. Three excuses were too wide, and were tightened by that reader; nobody has reviewed those tightenings.

## The engine, the roster, and CI

- comet, TestNoBuilderVotesForWhatARemovedKeySignedAfterwards: it called Vet beside the running engine, which App's contract forbids, and now does so inside the engine's Propose. The same two segments and the same assertion. As strict.
- comet, hostileBlocks `repeated` and `expired`: each attempt has a segment of its own, since an honest block settled the only one. Same items, same errors wanted. As strict.
- comet, TestTheChainGivesUpNothingThatAnHonestBuilderIsServing: the waiting item lives 90 s from its offer, and not 118 s from the start. The test's own wait was 90 s and still is, and the faults and the assertion are unchanged. As strict.
- .ci/run race: the engine's tests run apart, six at a time, with 30 minutes for the package. No test is left out and no test's own deadline changed; the unit step still runs them all at once. They meet less contention under the detector. Accepted.
- store, TestAmendmentsThatAreOnTheDiskLeaveMemory: it lost its mark, and asks that no certificate is held, in three rosters, and that all read back. Stricter.
- roster, TestAMemberKeepsNoOtherWaitingAndStaysWithinThePace: the same two bounds, and another seat never waits. Stricter. The new bound for all members together allows one amendment a seat at once, which docs/guarantees.md had left out and now says.
- TestASeatsNextHolderCanFillTheCellOfAVoidSegment moved from pool to mesh, and asks that the item is covered, and not only that the cell is wanted. Stricter.
- hostile, the sign `false height`: it is noted from the run's start, and not from 3 s. The window is longer for the attacks, and equally so for the honest control, which must never show it. As strict.

## Replaced branches

- `TestOnlyWhatIsWitnessedDecidesBetweenTwoBranches` replaces `TestOnlyTheSideThatWasNeverWitnessedStopsForASecondChain`: the same five cases. The losing side must now go over, and two unwitnessed branches are reported without a stop. It asserts more of each node. As strict, for the new behaviour.
- `TestANodeThatMeetsASecondChainIsNotReady`: both chains are now said to be witnessed, and the alarm is required too. The unwitnessed cases are in the test above. As strict.
- `TestItTakesAnHonestBuilderToAttestABatchOfAnotherBranch` replaces `TestAPeerThatTakesARivalAsWitnessedDisputesTheChain`, which required that one peer's word disputes the chain. That was a way to halt it. Rightly reversed.
- `TestARelayThatMeetsAChainBehindItsOwnIsNotReady`: three relays, so that both chains are witnessed. The same assertions. As strict.
- The marks of bugs 43, 44, 94 and 99 became assertions. Bug 99's makes the links itself, so it doesn't show that a real relay does, and its journal says so.
- The hostile builder's ballots are dated a minute after the council's clock. With the old date they would be dropped unread, and those tests would show nothing. Needed; as strict.
- Promise 25 of the second check no longer counts an `included` story whose batch was read and lacks the item, since that story is a miss already. Sound, but it went by the last story only, so one that named an unread batch could hide behind it. It now goes by every story.
- `TestARelaysKeySignsItsLeaveOnlyWhenItHasHandedOnAndThenAcceptsNoMore` waits for a final story before the stop, since handing on now takes a witnessed batch. No assertion changed. As strict.

## Clocks

- `TestTheChainGoesOnPastAFalseDate` was an expected failure and is now a plain test, with two sizes of error, a client that shares it, and a check for double inclusion. Stricter. Its old tail is kept in `TestTheChainGoesOnPastANearFalseDateThatOutlastsItsTrial`.
- The helper `timed` drafts with the builder's watch, as the validator does, and two tests read a head's date where they read its time. As strict: the date is what they meant.
- conformance reads a batch's date from the head's leap, and a checkpoint's from `as of`, since the format changed. The comparisons are the same. As strict.
- The audit allows `expires_soon` up to six ticks and an interval, where blocks are over six ticks apart. That follows the new limit (bug 41), with the same tick of slack. As strict against the new rule.
- `lives-shorter-than-a-block.toml` moved to the regressions with its workload unchanged. All its items are now rejected, so it shows only that none is accepted and then expires.
- The simulator's observer keeps six ticks where it used the least lifetime, which has grown. Its behaviour is unchanged.
- The marks of `all-wake-ahead` shrank, and `TestClocksThatAreAllAnHourAheadLoseNoItem` gained an expected failure. Both are stricter.

## Backlogs

- `TestABuilderWhoseRoomIsFullFitsInItsMemory` (bug 15): no longer expected to fail. It prices what a full-size credit ledger takes, where it priced a constant. The bound of 2 GB and the other terms are the same: as strict. It left out blocks of hostile proposers' own making, so an expected failure for those now stands beside it, and the two share their arithmetic.
- `a-long-backlog-is-late`, `a-backlog-is-late-after-a-long-cut`, `a-long-tick-returns-late` (bugs 15 and 77): moved from `scenarios/open` to `scenarios/regressions`. Only the mark and the first comment changed: stricter.
- `a-storm-of-dials` (bug 95): only its comment changed.
- `TestARelayThatNoBuilderServesMakesFewLinks` (bug 95, new): it passes with the bound on the rate of links taken out, so it does not show that bound. It stays, and `TestARelayThatBuildersHangUpOnMakesOneFarLinkASecond` was added, which fails without it.

## Lost batches

- node `TestALostBatchCostsNoItemThatWasNotInIt`: its retry loop is gone, since relays now pull in order. Stricter.
- node `TestARelayTakesNoItemThatALossHasRuledOut…` became `TestARelayCarriesBarredItems…`: a barred item must now be kept and later included, and a new one gets 503. Stricter on loss. It no longer sends the held item again under the bar, which the old one did to see it refused.
- validator `TestRelaysThatAreAwayAsTheBuildersReturnCostNoItem`: the mark is gone. It allows a bar for a while, where the old one wanted none, but keeps relays away for 135 s and not 20, and wants the right item included in the end. As strict on loss. The delay is in bug 18's row.
- follower `TestARelayWhoseBuilderStopsBetweenTwoPulls…`: the mark is gone, and it wants exactly notices 1 and 2. Stricter.
- The mutant `gap-forgotten` follows the changed line. The same mutation.
- Three node tests, and `TestDamagedBatchesThatNobodyElseHas…`, keep the builder from the pieces, so that a batch is still lost. Assertions unchanged. As strict.
- conformance `builders-disks`: the relays' last kill also deletes their pieces, at the same times. A harsher fault. As strict.
- node `TestAFinalBatchOutlives…`: the mark is gone. It waits for the piece, and adds a restarted and a wiped relay. The wait leaves a window out, which has its own expected failure. As strict together.
- relay `TestAStoryEndsThoughOnlyTheLogHadItsItem…` and `TestAWipedRelayDoesNotDenyAnItemOfALostBatch`: marks became assertions. Stricter.
- conformance/outside/known.py: marks of bug 26 are gone from four scenarios. Stricter.

## Stories

- `TestNoBuilderMakesAWipedRelayDenyAnIncludedItem` has four builders, each hostile in turn, where its only one was the liar. One of one is outside the threat model. It now wants `included`, and 404 of an unsent item. **Stricter.**
- `TestAWipedRelayThatLacksTheNotice…`: six cases, and GET too. **Stricter,** but it passes by `undecided`, which the outside check counts against promise 31. That case now has its own expected failure, and bug 19 a row.
- Bug 97's marks became errors, on wider conditions. **Stricter.**
- `TestARelayDeniesAnItemOnly…/it is behind the relay`: the records really are behind, since an altered byte would now fail only the tag. **As strict.**
- Census tests: renamed; 2,502 IDs and a wrong leaf. **Stricter.** Findings' test, the saga's builders and the follower's `RelyOn`: mechanical.
- `TestARelayThatCannotReachItsTwinAcceptsNothing`: the mark became an error, with the same routes. **Stricter.**
- `TestDamagedBatchesThatNobodyElseHas…` withholds the relays' pieces, which restores its premise. **As strict.**
- Conformance `stories_are_true`, and outside promise 32, allow an early `undecided` of an item that was taken as that. Promise 32 names only `expired`, which is never excused. But the excuse lasted for the item's life, so a relay could give up an item that it had called `covered`. **Weaker than needed; tightened,** with a forgery.
- lab/load doesn't record such a story before its expiry. The excuse is as long there. `expired`, `lost` and 404 are still recorded, as is everything after the expiry. **Accepted.**
- The checks of promises 13, 31 and 33 were not loosened.

## Late items

- peers, TestALongerRouteIsNotTakenForAQueueForEver: a field was renamed. As strict.
- seed-3000350-idle-and-surrounded: its mark went from "never covered" to "covered late". Seed, load and faults are unchanged, and it still fails. As strict.
- Ten scenarios moved from open to regressions. In each only the mark and the comment differ: no seed, load, fault or expectation. In lives-shorter-than-a-block every item is now rejected, so it shows that refusal and nothing else.
- no-stand-in-under-a-delay is new, and its seed was picked because the fix cures it. It replaces nothing, and the scenario of bug 80 keeps its seed and its mark. Accepted as a test of that one cause.
- Conformance's reader and writer of Beats have the new flag, and no check changed. As strict.

## The second outside check

- Promise 35 allows a 404, or a missing item, once a batch that stands has been decided with a date at or past the item's expiry, and at most 2 ticks ahead. That is right for an item that no batch can include any more. As written it also excused denying an item that **is** in a batch. **Too wide; tightened** to items in no batch. The record that prompted it (`churn-tiny`, seed 7301) still passes.
- `BY_CHANCE` in known.py changes only the exit code: each miss and the promise still print as BROKEN. No limit, timing, load or seed changed, and bugs 25, 26, 84 and 94 each have a certain test. **Accepted as marks of open bugs.** It costs this: nothing says when such a mark is stale, and it hides from the exit code any other cause that breaks the same promise there (most widely 28, 33 and 35 in `churn-builders-disks`). Read those misses by hand.
- Promise 32's excuse for `undecided` from a relay that has just started lasted for the item's life. **Tightened:** it needs a chain, and ends when that relay tells any other state.
- The stricter judges, and the first kill that is back in `one-shard-overloaded`, were not reviewed.

## Receipts (bugs 25 and 102)

- The audit's bound on acknowledgements: the relay's own sync within a tick, success within 2, or 3 with faults, and the miss printed. It is the narrow expected failure that was asked for. Accepted.
- The audit owes everything to an item that its relay synced, whatever its client was told, and counts from that sync. Stricter. On processes that time is the relay's own word, and overstating the wait only makes its deadline earlier.
- The audit and conformance counted unconfirmed items towards the 90% and `min_accepted`. **Weaker; mended.** They still count against the 125%.
- The audit excuses `unconfirmed` where a relay had too few keepers in reach, or had just lost them. Needed, since success there would break promise 9. It was silent and untested, and is now printed and tested at its edges.
- The audit excused every `unconfirmed` at a tick of 1 s or more, in silence. **Weaker; tightened** by that reader for runs with no faults. It still lets `published-prover.toml`'s `max_refused_share` and `min_accepted` pass.
- The audit's excuse for a lost disk had been left as it was. **Tightened** by that reader: four cases of its tests now use unconfirmed items, and one more requires the failure.
- Conformance counts `unconfirmed` as a refusal. The second outside check lost three marks for bug 25 with no new run, and did not follow unconfirmed items. **Weaker; mended** by its keeper, with which `relays-forget` and `damaged-files` lost nothing.
- `stage.Submit` returns the relay's own sync as success, so the old tests judge the same moment as before, and `confirm_test.go` judges real answers. Its nodes forget their copies at a start, so those hide nothing. Accepted.
- `TestAnAcknowledgedItemOutlivesItsRelaysDisk` lost its mark, and now kills every node.
- The node's flood tests have one relay answer at its own sync, which keeps the pressure as it was. Accepted, but no flood test now sees real answers.
- The test of damage also deletes the peer's copies, the application's test sends concurrently, and the tests of traces, accepting and resending follow the new order of events. Their premises are kept. Accepted.
- The page's test has 4 relays for 3: **a changed workload,** for a real loss of availability that bug 102 records. Accepted as that cost.
- lab/load lets an unconfirmed item be `undecided` before its expiry. Slightly looser, for items that had no answer to compare. Accepted.
- The alert on slow acknowledgements fires at 1 s, not 0.5. It follows bug 102. Accepted.
- That reader's own tightenings were read by a third, who found the long tick's excuse unbounded with faults or at 3 s, and the lost disk's open to any other node's fault, and narrowed both.
- A fourth read that, and all of the above again. The long tick's bound left out overloads, where those items also count towards the 90%. **Weaker; tightened.** The rest stands. The bound was widened once for slow provers, after it failed a test that had passed before it existed;
  it is never wider than what it replaced, but explains 52% at 2 s where 18% are seen, and 93% with the published prover at 3 s. The narrower excuses for a lost disk only add failures. The checker's own forgery of a lost item now has no stalls, which changes no verdict on a run.

## Not reviewed

- `TestALogThatCannotBeReadAtAStartIsReadLater`, which is new, waited for a later round before it mended the disks. In some runs all three builders had precommitted before the cut, and then no round comes. It now goes on in that case too, and asks the same in the end.

## Found looser, and mended

Two readers found each of these looser than at 2efa78f, or than the targets allow, though several are called "as strict" above. Someone who wrote none of them mended them.

| what it let pass | now | shown by |
| --- | --- | --- |
| conformance and `lab/load`: an early `undecided`, for the item's life, after any start | The relay has 12 ticks from when it could ask the builders, in `doubts_end` and in the audit. It was six at first; healthy runs came to five, since a search is tried again only after four. That answer did not exist at 2efa78f, and stays [bug 19](../bugs/bug-19-expired-of-an-included-item.md). | a forgery; `TestARelayThatTookAnItemAsUndecidedHasTwelveTicksToFindOut`. `builders-disks` fails it, and is marked |
| the simulator dropped a wiped relay's story that was still 503 after 1.25 s, or at the run's end. It also recorded what the relay held, and not what it told | It asks for 10 s, after the end too, and records what is told. No story in that time fails a relay that could ask the builders. | a relay that never searches fails 6 of the first 40 `basic` seeds |
| conformance excused a 404 for a proof by any lost batch | Only by a batch that a story names for that item, and that had been announced. | a forgery |
| a lost batch's item that was included again was caught only if a story named that batch | Stories must name as many items as its `decided` event counted, so none escapes. | a forgery |
| conformance passed a lost batch, stories that never end after one, and any answer after a resend | Each fails. Unconfirmed items' stories must end too. | forgeries. `builders-disks` fails the first two, and is marked as [bug 26](../bugs/bug-26-a-final-batch-is-gone.md) |
| the audit allowed `expires_too_soon` for one more interval, so `lives-shorter-than-a-block` passed with every item rejected | As at 2efa78f. | that scenario then failed, and was marked as [bug 41](../bugs/bug-41-items-that-no-block-can-include.md) |
| `forks --relays` excused a replaced batch of any age, if some relay was away | Only one that is under six ticks old, or that a relay which was taken away had heard of. | by reading |
| `forks` passed a lost batch, a replaced one, and a halt that operators ended | Each fails, unless `--known-bug` gives its number, as CI does. A batch that relays bring back is no longer called lost. | `TestARunPassesOnlyIfEachBugThatItMetWasExpected` |
| `TestALogThatCannotBeReadAtAStartIsReadLater` passed with no log read, if the others' precommits were out before the cut | The cut is armed before the first vote, and no builder may have the height until the disks are mended. That failed once the record of a lock had its block, so the test takes the block out of the record. | the planted bug `log-not-read-again` |

Three more changed with them.

- Five of the planted bugs no longer applied, and follow the code again. `expired-charged` survived, since no honest cell was late for it any more: `TestExpiredSegmentsTakeNoCreditFromTheirOrigins` now also wants no expired segment carried. All 34 were then caught.
- conformance's `damage` required that some story be denied after damage, and since [bug 25](../bugs/bug-25-one-disk.md) none is. It now requires reports of damage, and one from each node whose every file was harmed, denial or not.
- The two outside checks became one. No check, limit, time, load or seed changed in that. The timetables' nodes are now polled for readiness every 30 ms, and not 50, and nodes that a script stops together get their 10 s together.

Later changes are in [the next list](changed-tests-of-the-later-corrections.md).

## What the checks still let pass

- A mark by chance hides any other cause of the same miss in that scenario: `BY_CHANCE` in conformance/known.py, and `--known-bug` for `forks`.
- On real processes the audit does not record a 503 for a story. The outside check fails one that lasts to the end.
- Where the lab saw no seal, the audit's only lower bound on a batch's time is its youngest item.
