# Bug 17: the chain gave up batches that an honest builder was serving (open in part)

**Found by** the review at 2efa78f.

**How it showed.** Three builders of four lost their disks. The fourth had everything, and answered each call in 0.5 s. The others skipped batches all the same, and the chain finalized their loss.

**Cause.** After 10 s of catching up, which is less than an ordinary one took, the last builder to be asked had no time at all to answer. Patience went by the clock, and not by whether anything was arriving.
A call that failed, as one does when its builder is busy, counted at once as one that had nothing. And `catchUp` indexed an empty list if the tip's own notice was lost while a newer tip came.

**Fix.** Once a quorum lack something, the rest have 3 s from the last true answer, or 64 KiB, that any of them sent, and failed calls are made again. Those that had things are asked first, and no builder gets more calls than it will take.
The whole wait ends after 45 s, which includes any time for which things turn up after a skip. The keeper now has the tip's notice in hand, so there is no empty list; no test reaches that race.

**Tests.** `TestTheChainGivesUpNothingThatAnHonestBuilderIsServing`, in `comet`, and `TestNothingIsLostWhileItArrivesAtAUsefulRateWithinABound`, in `validator`.
On real processes, the three wiped builders skipped nothing, and the one whose log we read voted 6.5 s after it heard of the tip. `tidewater forks --hostile --seed 5061 --count 1` passes.

**Cost.** A hostile builder that alone has the history can hold the chain up for 45 s, where it was about 20: it need only send 22 KB/s, true or not. A dead builder adds 3 s to each finding of a loss.

**Still open.** A history that takes over 45 s to arrive is still given up in part, as a rated one from a single builder would be. Waiting for it would expire the items that wait. `TestNothingIsGivenUpThatAnHonestBuilderTakesAMinuteToSend` is expected to fail.
Since [bug 18](bug-18-a-lost-batch-bars-other-items.md) that bars no item, and the backfill goes on fetching the batches.

**Attacked.** After a skip, turns were passed for up to 45 s while batches turned up, though their tags were known and so no item was at stake. That is now 10 s, as it was before the fix:
`TestBatchesThatTurnUpSlowlyHaltTheChainOnlyBrieflyOnceTheirTagsAreKnown`. `TestABuilderThatDolesOutLostBatchesCannotKeepTheChainHalted` takes 18 s, before the fix and after. It failed once in CI, under `-race`, for another reason:
on starved cores its setting up took 43 to 49 s of the 60 that its item lived, and 5 of 8 such runs did not finish. The item now lives 45 s from the fault, where it had about 50, and 7 of 7 passed. Forty wiped builders were not tried.

**One slow batch never came back.** The backfill gave each call the same 45 s, and began again from the first byte. So a batch that took longer, as a rated one does below 11 Mbit/s, was never fetched, and was gone when its last holder pruned it.
Now a builder whose answer was cut off is asked again beside the backfill (`validator/linger.go`), for as long as it sends 22 KB/s. Each has a call of its own, so a liar holds up nothing else.
`TestABatchThatTakesAMinuteToSendComesInTheEnd` fails without that. It was not run on real processes. The first 45 s of bytes are sent twice, and a liar can keep one answer in a builder's memory for hours, where it had to begin again.

**Attacked** by a tester who did not write it. On real processes a wiped builder got an old batch that took 65 s to send, after two minutes. But only the backfill asked again, so a builder that needed such a batch in order to vote never got it, and a chain that needed that builder stood for the 260 s that we waited, in three runs. A sender also hung up below about 52 KB/s.

**Left to try.** A longer wait would let one hostile builder halt the chain for as long, since a slow liar and a slow honest builder look alike. But once the tags are known the chain needs no batch to go on.
Its heads could then leave the batch unnamed, and call it lost only when nothing has come for minutes. That changes the head and the census, and was not built.

**Going on from where an answer broke off** has [replaced lingering](bug-187-a-slow-batch-halts-the-chain.md#no-byte-is-asked-for-twice), so the first 45 s are no longer sent twice. It does not mend this bug:
for those 45 s the honest sender of the marked test sends what a liar would, whom the chain must not wait for.

**Pieces got only 10 s.** An independent test wiped all four builders under blocks of 400,000 items, on real processes. They logged "going on without it", and had rebuilt the batches from pieces after 60 s.
Pieces now get the 45 s that a builder does, and only 10 s once some have failed to come, so that silent relays lengthen no halt. A batch's pieces were also fetched twice, for its notice and for its file, and are now fetched once.
`TestABatchWhosePiecesAreSlowIsNotSkipped` was the expected failure, and needs both changes. The cost is up to 35 s more of a halt while pieces are arriving. The run with 400,000 items was not repeated.
