# Bugs found

What went wrong, how we knew, and the test that now holds it. Newest last.

## Late news opened the gate

*Found by* the first `overload.toml` on real processes, on a machine that other work had saturated (load average 213
on 32 cores). That run could not have passed, but its plot showed something that starvation alone does not explain: as
waits grew past 6 ticks, the accepted rate *rose*, from 540 to 877 items/s against a rating of 500.

*Cause.* A relay read the network's demand from rows a fixed 3 ticks old. When segments came later than that, those rows
were nearly empty, the overload seemed over, and every relay opened up, which made the segments later still. In a unit
test with news 4 ticks late, the network accepted 2.6 times its rating.

*Fix.* The window ends before the row of the median arrival, however old that is. `TestLateNewsDoesNotOpenTheGate`.
The simulator had passed the same file, because its machines are never short of cores.

## A rival segment could panic an honest relay

*Found by* the first `hostile.toml` on real processes: two honest relays crashed, 23 and 25 s after the hostile ones turned.

*Cause.* A cell keeps the version that came first, and rivals beside it. Proving a rival swapped the two. If the first had
been thrown out meanwhile, for waiting too long without a proof, the swap put a nil among the rivals, and the next offer of that
cell followed it.

*Fix.* Proving a version no longer assumes that either is still held. `TestACellHoldsItsVersionsInAnyOrder` puts, forgets
and proves versions in random orders; on the old code it failed at its third case.

## Thirteen links that were twelve

*Found by* the audit, in several runs on real processes. A full relay that admits a link hangs up on another in the same
step, before it sends anything. The lab stamped those two events up to 1 ms apart. The test was wrong, not the system: both now
carry the step's time, as in the simulator. A second developer checked that a link which lasts 1 ms is still caught.

## A busy relay bundled its oldest items for ever

*Found by* the first `crashes.toml` on real processes, on a saturated machine. That run could not have passed, but the
late items all came from the busiest relays: one accepted at 4.6 s reached no builder until 10.3 s, and meanwhile its
relay kept accepting. A slow prover is meant to refuse, not to queue.

*Cause.* When folds are slow, a tick takes fewer parts than make a bundle. A finished bundle then found enough new parts
waiting to be bundled again at once, so it was away at every tick, with the oldest items in it.

*Fix.* Parts that have missed a tick are kept for the next. `TestNoItemIsBundledAgainAndAgain`.

## Coverage under a proof that covers nothing

*Found by* a spot check in that same run: just after a restart, a builder served evidence whose cutoff was after the
item's expiry. Its clock was not confirmed yet, so it did not count the item as expired.

*Cause.* Nothing compared a claim's cutoff with anything. So a hostile feed could do the same to live items: a true proof
with a cutoff an hour ahead made a builder announce items that the proof says nothing of.

*Fix.* A claim whose cutoff is over a tick ahead waits, and evidence is served only if its cutoff is before the item's
expiry. `TestAProofWithAFutureCutoffCoversNothing`, `TestNoEvidenceIsServedThatTheCutoffHasPassed`.

## Five proofs in three ticks

*Found by* the second `crashes.toml` on real processes: once among 130,998 proofs, just after a partition healed.

*Cause.* A new link gets the current tick's proof at once. One came up in a tick's last milliseconds, the process lost its
core for 62 ms within that step, and the proof left in the next tick. One proof a tick leaves no slack but the shortest
fold, about 30 ms.

*Fix.* A link that comes up in a tick's last quarter waits for the next. `TestANewLinkGetsNoProofAtTheVeryEndOfATick`.
A longer stall inside that one step still broke the count, until [links kept it themselves](#proofs-bunched-after-a-stall). The simulator can't show this: its steps take no time.

## A jump to ten times the rating was let in for too long

*Found by* `jump.toml` on real processes, which had passed in the simulator. The network, rated at 500 items/s, accepted 4,371
of the items meant for the jump's first second. Proving those takes 26 CPU-seconds. The machine, shared with other work,
never caught up: the load generator fell 11 s behind, and promises 3 and 5 were broken.

*Cause.* Relays waited for complete rows, 3 to 5 ticks old, before they believed in an overload.

*Fix.* A younger row that already declares twice the rating is proof enough, however many origins it still lacks. In
`TestAJumpAtAllRelaysIsCaughtByTheFirstNews`, the four ticks after the first news took in 2,984 items, against a rating of 1,000, and must
now stay under 1,250. We kept the headroom that lets a relay's load quadruple unannounced: without it, a step from idle up to the
rating would be refused at the busier relays.
## Wiped builders voted too soon, or never

*Found by* running the chain's fault tests in a loop on a loaded machine. One wiped builder signed again at a step whose first vote
had never left it; two together could halt the chain. [chain.md](chain.md#not-signing-twice) has both causes.

*Held by* `TestAWipedBuilderStaysSilentWhileAnAbsentOneMayHoldItsVote` and `TestTwoWipedBuildersOfFourRestartAHaltedChain`.

## An eviction storm

*Found by* `surrounded.toml` on real processes, which missed one pair of 77,188 by 71 ms on a saturated machine. It would have been
easy to blame the machine. But the record showed that the item's relay had made about 150 links in those 4 s and kept one, and the
network as a whole 25,000 in 33 s, each with a handshake and a proof.

*Cause.* With two relays in five hostile, the honest ones were full. A relay that lost a link dialled up to 8 substitutes at once; each
pushed out somebody's link, and all but one were then closed as surplus. Each relay that was pushed out did the same.

*Fix.* A relay with four healthy peers dials one substitute at a time, backs off from peers whose links don't last, and no longer prefers
its own substitutes to others' links. Simulated, the link ends between honest relays fell from 4,694 to 767 (seed 1) and from 3,073 to 675
(seed 2), with the same waits, and 1,200 random scenarios gave the same verdicts as before. `TestARelayWithPeersEnoughDialsCalmly`.
A hostile relay can still redial as fast as it likes; it is turned away after the handshake.

## The load generator collapsed at 5,000 sends a second

*Found by* the second `jump.toml`, which failed again with the generator 14 s behind, although the gate now held. A profile gave 74% of
its CPU to AES, at 2 ms or more for a proof that takes 16 µs.

*Cause.* Not AES, but the first touch of each proof's fresh 128 KB, which is dear in a virtual machine. The further behind the
generator fell, the more proofs it held, and the more pages it faulted in.

*Fix,* in the lab, with the same sends at the same times: proofs' memory is recycled, and a send holds none until a core is free to
prove it. With 8 relays at 5,000 sends/s, p99 from the intended send to the answer fell from 8,038 to 77 ms.

## Builders went without a feed

*Found by* the random search: most of the 24 seeds in 2,000 with an item covered late.

*Cause.* A relay feeds two builders, first come or nearest first. When few relays were left, builders with several feeds
kept all the places, and another had none. And a builder whose only feeds beat but offered nothing never noticed: an idle
peer was judged against what the node had gained from others, which was nothing.

*Fix.* A builder with no news for three ticks takes more feeds, and a full relay makes room for it; if there are too few
places, builders take turns. The relay must choose before it has a third link, so the need travels in the handshake. Our first
turns were unfair: the builder that had just been put out redialled at once, and took the other place. `silent-feed.toml`,
`full-relays.toml` and `taking-turns.toml`, in `internal/lab/search/testdata`, as are the files named below.
With four relays and four builders each had one feed, and a hostile one that the other relays had dropped still had news of its own.
Builders now have two wherever there is room: `TestABuilderHasTwoFeedsIfThereIsRoomAndMoreWhenInNeed`.

## A link two seconds late counted as healthy

*Found by* the random search, under a `delay` fault. The delay began with a silence, and substitutes were dialled. Then the
late messages came as steadily as ever, so the substitutes were closed again.

*Fix.* A beat's echo gives the round trip, and a link where that is over 1.2 s keeps its substitute. `TestALinkThatLagsGetsASubstitute`.

## A restarted relay denied knowing its items

*Found by* the random search. A relay read its stories only after it had checked the disk's proofs, and in those few
milliseconds it answered "unknown" for items that it had accepted. *Fix.* It reads them first. `early-story.toml`.

## A restart opened the gate

*Found by* the random search, once its overloads were long enough to measure: up to 158% of the rating in 10 s.

*Cause.* When many relays were down together, the recent rows showed no demand, so each came back with its gate wide open.

*Fix.* For its first few ticks a returning relay expects of every silent origin what that one last declared, and under an
overload it starts with no tokens. `comeback.toml`.

## An overload was declared after it had ended

*Found by* the random search. A relay allowed under one item a tick has a segment only now and then, and declared in it all the
demand since the last. So refusals went on 3.6 s after an overload. *Fix.* Undeclared demand is held to the rate of the last
tick. `stale-demand.toml`.

## A backlog that never cleared

*Found by* the random search, with one relay carrying the whole rating: 5% were refused long after an overload. Bundles grew to
over half a segment, so only one fitted in each. *Fix.* A bundle is at most a sixth of the ceiling. `large-bundles.toml`.

## The simulator's network was down until time 0

A host's port was "busy until" zero, and nodes start at minus ten seconds. Every scenario still passed, since the audit
excuses a node that is not ready. We noticed only because a healthy run reported `not_ready` refusals. `TestAHealthyRunExcusesNothing`.

## A block made a builder forget what its owner had sealed

*Found by* the outside checker, on real processes: two answers to `POST /v1/batches` from one builder shared an item.

*Cause.* "Sealed before" lived with the segment, which a block drops while its items are alive. A relay that was killed before it
heard of the block carried the item again in a new segment. The chain itself included it once.

*Fix.* With a chain, a builder remembers what its owner sealed until it expires. `TestASealedItemIsNotSealedAgainWhenItComesBackAfterItsBlock`.

## A wiped builder listed batches with holes

*Found by* the outside checker. A wiped builder was ready after 0.5 s, listed no batches until 1.9 s, and then `[2]` and `[1,2,3,4,6]`.
A client that pages by height skipped a finalized batch, and could not know.

*Cause.* The list was whatever the disk held, and batches are fetched four at a time. Readiness spoke only of the pool.

*Fix.* The list, and a 404 for a batch, wait until a quorum has shown its tip and the keeper has reached it; the list is then the unbroken run
around the newest applied batch. The pool, and a miss in it, wait for readiness. We did not make `/readyz` wait for the chain: with a third of the
builders down it would never come, though coverage goes on. The price is that a builder which restarts during such a halt lists nothing until
it ends. `TestAWipedBuilderListsEveryBatchOrNone`, `TestABuilderThatHasHeardFromNobodyDeniesNothing`.

## A restarted builder sealed its items again

*Found by* the outside checker: with no chain, 3,054 items were in a builder's batches from both before and after a kill.

*Cause.* "Sealed before" was only in memory. With a chain, the owner's batches were not stored at all.

*Fix.* Every batch that a builder seals is on its disk before anybody hears of it, and stays for 130 s whatever `keep_batches` says.
A starting builder reads those back. `TestARestartedBuilderSealsNothingAgain`,
`TestARestartedBuilderRemembersWhatItsOwnerSealedWhileTheChainIsHalted`.

## Proofs bunched after a stall

*Found by* reading what was left of "Five proofs in three ticks". The protocol counts by the time at which a step began. A stall inside
the step, or a writer that is blocked, moves a proof towards the next ones; twelve that had queued all left within a tick.

*Fix.* The count is also kept where proofs leave: for each peer, across links, from the end of one write to the start of another. Our first
plan was to delay an early proof just enough. But proofs come at exactly the permitted rate, so that delay would never be made up. It waits a whole
tick instead, and is dropped if a newer offer overtakes it. `TestBunchedProofsAreThinnedAndTheLastStillArrives`. The lab's tap is above the
links and still counts such a proof, so it can only err against the system.

## Padding pinned memory

*Found by* review of the change that packs an answer's segments into one allocation. A real segment kept all that came packed with it,
and segments that were thrown out on arrival counted against no allowance at all.

*Fix.* A node counts the packed bytes that have not become live, until nothing can be keeping them. Past 32 MB it copies each segment
out on its own, as it did before packing. The count is the node's and not a link's, so a redial earns nothing and nobody is blamed.
In `TestPaddedAnswersPinBoundedMemory`, 48 KB of live segments kept 163 MB, and now keep under 38.
## Thin networks broke promise 5

*Found by* hand-written scenarios, simulated, in which a relay's equal share is under one item a tick. With 40 relays rated at 40 items/s,
an overload was accepted at 130 to 133%; with 64 at 100 items/s, refusals went on just past the six ticks. All three seeds of each failed.

*Cause.* Such a relay has no segment in most rows, so its demand looked like lumps and lulls. And a burst of 8 at each of 40 relays is
8 s of the rating.

*Fix,* in `admission/thin.go`, for such networks only: a segment's demand is spread over the ticks since the last, a fall is also judged on
a whole row, and a relay far above the level loses its burst. Both cases now pass on all three seeds; the first is `testdata/thin.toml`.

*Still open.* With 100 relays rated at 50 items/s, after ten times that, two seeds of three still refuse 2 and 11 submissions after the six ticks.
At one segment in four ticks, the news that an overload has ended is too slow.

## A disputed clock let the set grow without end

*Found by* reading. A node whose clock most peers dispute drops nothing, but goes on carrying. After 128 s its set had more rows than an offer may, and
its honest peers banned it. *Fix.* Rows that are past the longest lifetime by the steady clock go regardless. `TestPeersThatLieAboutTheTimeCannotMakeASetOutgrowItsLimit`.

## Builders dialled for ever

*Found by* the outside checker, whose tap saw about 6 new connections a second from each builder of a healthy network.

*Cause.* Two. A builder with no news, as in any idle network, wanted 8 feeds and dialled the full relays every tick. And one with no feed
dialled 8 at once, each of which made room by putting out the same other builder, which then had no feed and did the same.

*Fix.* A builder with no link dials only its usual number, and one with feeds backs off even in need. With 14 idle relays and 4 builders,
dials fell from 38 a second to about 2, and with news to none. 600 random scenarios gave the same verdicts. `TestBuildersSettleOnTheirFeeds`.

## An overload in waves was let in

*Found by* the outside checker: 3 s at three times the rating and 2 s at 1.25 times, repeated, was accepted at 135% over 10 s.

*Cause.* At 100 items a tick, one row of a trough is often under the limit by chance. The gate then opened wide, just as the next wave came.

*Fix.* After a fall, the level rises only to the largest demand until that has been confirmed (`admission/lull.go`). Simulated, the checker's
load broke the promise with 11 seeds of 12, and now with none: `scenarios/waves.toml`, `TestATroughBetweenWavesDoesNotOpenTheGate`.

*What failed.* Every way of holding the gate shut for longer refused items over six ticks after a true end: waiting two ticks for
confirmation, and a lower limit for staying overloaded (seed 117 of the search). The fix itself did so at the busiest relay of
`overload.toml`, with two seeds of four, so it applies only where demand is spread evenly. Aiming lower after a relapse took only 4 points off the worst window.

*Still open.* The two halves of promise 5 pull against each other here. In the gates' own model (20 seeds of 8 waves, the worst 10 s),
troughs at 1.25 times the rating give 121% at 100 items a tick, 132% at 250 and 109% at 1,000; with crests of ten times, 163% at 100.
Troughs at 1.1 times are taken for an end at any of these sizes, and the next wave counts as a new overload: 139% to 173%.
[Making up for what was carried](#the-gate-never-looked-at-what-it-had-let-in) came later, and did not cure that: `waves.toml` with such troughs still gave 138% and 140% with two seeds of three.

## A slow prover folded nothing but stale proofs

*Found by* the simulator, on the `laptop` profile: most items were never covered. With one peer's proof a tick, the overdue one always took that place, and
made every later one overdue. *Fix.* Any proof that has the overdue segment will do. `TestTheChoiceOfAFoldsOnlyInput`; more in [slow-provers.md](slow-provers.md).

## Replaced tests that had grown weaker

*Found by* a review by somebody who wrote none of them. Of five corrections to the outside check, two stand, two are undone, and one
now fails a run that it could not judge: [outside-check.md](outside-check.md#reviews-of-corrected-checks).

`TestFloodersAreRationedAtOnceAndUntilTheyStop` was weaker than the test that it replaced. All its flooders leap, so nothing tested
the score, nor that one burst is spared. `TestOriginsThatStayAboveTheLevelAreShedThoughTheyNeverLeap` and `TestOneBurstIsNotShed` do
again. Both passed as the code stood.

## Honest origins were taken for flooders

*Found by* that review, and shown in unit tests: 30 honest origins of about 400 items a tick, heard by one relay, which shed most of their segments.

*Cause.* Two. To a relay that has just started, every busy origin leaps; and only a segment within the ration took the mark off, so
it stayed for good. And the score added up all that arrived in a tick, so five ticks of catching up in an overload looked like a flood.

*Fix.* Each tick, an origin is cleared if its latest segment is within the level and no longer a leap. The score goes by the largest
segment. `TestBusyOriginsAreClearedOnceTheirDemandIsKnown`, `TestCatchingUpIsNotShedHoweverLongItTakes`.

*Still open,* from reading only. Between a false leap and the news of that origin's demand, a few ticks after a restart or a healed
cut, a relay can still shed its segments, if they exceed the ration. It never asks for those again. And a flooder that declares a huge
demand once, and none afterwards, neither leaps nor lowers the level for some minutes.

## An ending was forgotten before its beginning

*Found by* that review. A file of stories was deleted by its own latest expiry, so a newer file could go before an older one. A relay
that restarted in between, 12 minutes after an item's expiry, read its story as it was before it became final.

*Fix.* The files go oldest first. `TestAnEndingIsNotForgottenBeforeItsBeginning`.

## A few stragglers kept whole rows' worth of prints

*Found by* simulating `rated-hostile.toml`, which outgrew 88 GB by its 27th second. A flooder's segments that no block settled kept their rows
alive for two minutes, and each link held 16 KB of prints for each row, however empty: 50 MB a relay. *Fix.* Prints are stored by rank.
## Four ways to be late on slow links

*Found by* the random search: the last seeds that broke promise 3. We had put them down to the delays themselves. Traced, they showed four bugs.
The files are in `internal/lab/search/testdata`.

- **No dial could succeed over a round trip above 700 ms.** The connect that is made afresh for the sake of partitions ended the one before it.
  Both now run on, to 1.4 s. `long-round-trip.toml`, `TestADialOutlastsALongRoundTrip`.
- **A segment that had come was still waited for.** After a late pull a second peer is asked. When the first answered after all, the cell
  stayed marked as asked, and no row with it was opened until the second had answered too. `answered-twice.toml`.
- **A builder lost all four feeds in one moment.** It told each relay that it had others to spare, and a builder in need dialled all four.
  Its nearest working feed is now never called spare. `all-feeds-at-once.toml`.
- **A link stayed clogged after a delay had ended,** since a stream delivers in order. A node with few links now redials one that lagged and then
  fell silent, without waiting out the 3 s. `clogged-link.toml`.

## The gate never looked at what it had let in

*Found by* the random search: 82 to 127% of the rating, when many relays stopped or came back in an overload.

*Cause.* The level came from demand alone, so whatever old news had cost was never made up. And a relay whose disk had been full came back with a full bucket.

*Fix.* The budget is corrected by what recent rows really carried, and a full disk counts as having been away. `half-stop.toml`, `half-return.toml`.
In our first draft a flood counted as carried, and came out of the honest relays' budget: `hostile.toml`, simulated, refused 9.5% where it had refused 2.0%. It now refuses 3.0%, which is a cost of this change.

## Suspicion outlived an overload

*Found by* the random search: a few refusals over six ticks after an overload, at ratings of 10 to 40 items/s.

*Cause.* The limit was strict while over 108% was carried. That is just what an overloaded network aims at, so about half of all overloads left it strict,
and chance then closed the gate.

*Fix.* It is strict only when a mild excess has lasted; a plain overload leaves no trace. That is rarer, and [can't be never](admission.md#small-ratings).
The rule that took the burst from relays in thin networks became one for any relay that is held to the level. `small-rating.toml`.
That broke a seed that had passed, by one refusal, so a gate that doubts an overload's end now keeps two tokens. `empty-bucket.toml`.

## A review: attackers no longer answer each other's barrages

A hostile relay that offers sets of its own now ignores a pull of over 6,000 whole segments. Someone who had not written that
checked it against `mesh/pull.go`: an honest pull has at most 3 MiB / 600 B = 5,242 cells, so every honest pull is still answered.
The scenarios are no easier for it, except that attackers take less of a machine that they share with honest nodes.
