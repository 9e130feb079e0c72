# Bug 19: `expired` was said of included items (what is left costs only time)

**Found by** the review at 2efa78f.

**How it showed.** After a restart, a pause or a cut, a relay said `expired` of items that had been final for minutes. A resend near the expiry was told to sign again, which pays twice. On an old or empty disk a relay said `expired`, `lost` or 404 of items that it had told as included. After a long absence and a rolling restart of the builders, some stories never ended.

**Cause.** The clock alone made a story `expired`. Censuses were only in builders' memory. And a relay took its disk for its latest, which it can't know.

**Fix.**

- Only a verdict says `expired`, and only as final. Past its expiry an item is `undecided`, at builders too. The code `expired` is for such a story alone; any other late item gets `expires_too_soon`, with a warning that an earlier copy may be included.
- A builder makes any census again from its batches, and checks it against the head. It keeps batches for as long as a story can depend on them.
- After a start, a relay has builders search those batches before it tells a story that had not ended, and for 13 minutes before it says 404 or `lost`. An inclusion comes with evidence. Until then the answer is 503.
- That an item is in no batch *yet* can only be somebody's word, since no head commits to it. The relay takes it from over a third of the builders, each under the secret of its vouchers, and for that very search. Its own builder gathers those denials, and can only hold them back. One that comes late counts only if no batch has come since.
- A relay that is sent an item, and lacks the tags that would show whether an earlier life saw it included, takes it and answers `undecided`. It says so until a search or a notice tells. It learns which notices it needs from a batch dated after its start, or from the builders' denials.
- An old head in an answer comes with a trail of hashes: see [bug 97](bug-97-a-replaced-batch-ends-a-story.md).

**Tests.** In `relay`: `TestAnItemIsExpiredOnlyByTheChainsVerdict`, `TestNoRelayTellsAClientToSignAnIncludedItemAgain`, `TestABuilderNeverSaysExpired`, `TestStoriesEndAfterALongAbsenceThoughTheBuilderHasRestarted` and `TestARelayOnAnOldOrEmptyDiskCatchesUpBeforeItAnswers`. Also `TestAWipedRelayAsksABuildersDiskBeforeItDeniesAnItem` in `node`, and `TestAVerdictOfFormerBuildersComesWithATrailOfHashes` in `follower`. Against liars: `TestNoBuilderMakesAWipedRelayDenyAnIncludedItem`, `TestNoPeerMakesAWipedRelayDenyAnIncludedItem`, `TestADenialThatIsHeldBackCountsOnlyIfNoBatchHasComeSince`, `TestAWipedRelayThatLacksTheNoticeDoesNotCallAnIncludedItemPending` and `TestAWipedRelayDoesNotCallPendingAnItemThatAnotherShardHadIncluded`. The audit and conformance have lost their excuses.
`conformance/run resends relay-long-away relays-forget` shows it no more. That check, and conformance, now allow `undecided` before the expiry, only of an item that a relay which had just started took as that, and until it has said anything else of it.

**Cost.** A new state, another code for late items, and new fields in Inquiry and Verdict. In a relay's first 13 minutes a 404 takes about a tick. A restarted relay says 503 of its open stories unless over a third of the builders have caught up and can be reached. A search that finds an item absent is made by every builder, where it was made by one, and its answer has up to 22 bytes for each of a quorum; many relays restarting at once were not timed. In its first 130 s a relay answers `undecided` to new items too, until the builders have answered; with shards it does so for each item that expires no later than one included before its start. A builder keeps 790 s of batches at least, where it kept 260: 5.5 GB at the rated load, below the default. Inquiries may take half of one of its cores. To make a census again reads 130 s of batches; that was not timed at the rated load.

Since [bug 25](bug-25-one-disk.md) every answer waits a tick for receipts, and a search has usually ended by then: `TestARelayWithOnlyItsShardsTagsSaysUndecidedOnlyIfNoSearchEndsInTime`.

A search could also end in time and be of no use, since a relay with no notices can't place the batch that it names. That commit still shows that the item is no new one, and nobody can forge it. So if the batch is dated before the start, the answer is now 503 until the relay has placed it. `TestAWipedRelayThatLacksTheNoticeCatchesUpBeforeItAnswersAResend` was an expected failure. The cost is a 503 for an item that only a replaced batch had, until builders deny it.

**The last case** was mended with [two acknowledgements](../two-acknowledgements.md). A request for `replicated` now waits for the search, and ends `unconfirmed` if none has come, so the test below passes.
`logged` still succeeds with an `undecided` story: it claims only the relay's own sync, and is owed within 2 s. The cost is part of [bug 240](bug-240-too-many-unconfirmed.md). What is left open is that `undecided` and `not_ready` last as long as the searches do, which the outside check still counts. What follows is how the case stood before.

If no search has ended, a wiped relay that lacks the tags answers `undecided` to a resend of an item that it had told as included. That is true, and tells nobody to sign again. But it answers before it has caught up, and the outside check counts it against promise 31: `TestAWipedRelayThatHearsNothingOfTheChainCatchesUpBeforeItAnswersAResend` is expected to fail.

A relay with an empty disk, to which no word of the chain gets through, sees the same whether the item is new or included, so it must answer both alike. Success is owed to the new one within 2 s. `undecided` is the only success that is true of both.
Two other answers were built, and run on CI's simulated scenarios. The test then was the one in which only notices are kept back.

- *A refusal, until the relay has caught up.* The test passes. But six scenarios then failed, with up to 14.6% of valid items refused within the rating (`seed-7773-late-refusals`): a search clears 64 items a tick, and none while the builders are away. That is a worse bug than the one that it mends.
- *Holding the answer for a search, until its last moment.* The test still fails, and in three scenarios the p99 of acknowledgements went from about 700 ms to 1,650 or more.

Someone who did not write that argument tried to refute it, by reading. The peers that give receipts could say that they know the item, but one that has the notice can send that, and a bare word would let a hostile peer have new items refused.
So it holds, given that success is owed. That makes this a choice between two promises, which the first trial measured, and no proof that this one can't be kept.

**Attacked.** Someone who did not write it found these.

- A relay on an old or empty disk answered `accepted` when it was sent an included item again, and the outside check had been loosened to allow that. The check is as it was. Such a submission now waits for a search, and gets 503 if none comes in time. The tags in the notices pick it out, so new items don't wait: `TestARelayThatHasForgottenAnIncludedItemDoesNotCallItPendingWhenItComesAgain`. Under the restored check, `relays-forget` broke promise 31 in 16 answers before that, and in none after, in one run each. For 130 s after a start, an item's check may also read up to 20 MB of tags; that was not timed.
- A peer that answered one doubt of each inquiry was never left, so stories ended one a tick. Another is now asked: `TestAPeerThatDolesOutVerdictsIsNotTheOnlyOneAsked`.
- A hostile builder or peer could make a restarted relay deny an included item, and one that lacked a notice called it `accepted`. The denials and `undecided` above mend those.
- [A replaced batch could end a story wrongly](bug-97-a-replaced-batch-ends-a-story.md), and [a crowded bucket could keep one from ending](bug-98-a-crowded-bucket.md).
- Another found that a wiped relay which started cut off still answered `accepted` to a resend, if the item's batch was dated after its start. Its peers had let the segment go, and it read only earlier notices for tags. It now reads them up to the last that has a segment of its own which this life never had: `TestAWipedRelayThatStartsCutOffDoesNotCallPendingAnItemThatWasIncludedMeanwhile`. While it lacks that notice it says what a relay that had kept its disk would.
- Each case of `TestNoPeerMakes…` fails when the part of the tag or the check that stops it is taken out. `TestARelayOnAnOldDiskCallsNoIncludedItemPendingBeforeItIsReady` passes at 24b9e9e, which refuses those submissions for other reasons, and fails now if an inherited item does not wait for its search. Floods of searches were only read for, and not run.
- Both checks excused an early `undecided` for the rest of the item's life, even after the relay had said `covered`. They no longer do.

What a relay says of the items of a batch that every builder has lost goes with [bug 26](bug-26-a-final-batch-is-gone.md).

**Tried, and not kept.** An ending that a search brought back first waited for a checkpoint, like any other. A client that had been told `final` then heard it again as not final. The next life would search again, so it now needs no disk. And findings first had only the items that were asked for, each with a commit and a leaf. A peer's allowance then gave a wiped relay about four stories a second, and conformance's `chain` left over 1,000 untold. Now they have the relay's other items of that batch too.

**Attacked** by a tester who did not write it. On real processes, wiped relays answered resends of 10 included items with 503 and then as included and final, and never as pending. Notices were not kept back, so the new case was only read, which found no fault.

**Stories now also end by [fates](bug-476-many-old-stories-at-once.md),** so an item that a client waits for no longer queues for findings. That does not close the bug.
On real processes and very busy cores, one run each of `a-slow-survivor` and `most-disks-lost` had none of its misses, but they come by chance. `only-tags-are-left` had seven `not_ready`, and one story that was `undecided` for over 12 ticks.

**What is left** in those scripts comes after most builders have lost their disks, when no quorum can tell either. Until one can, the relay sees the same for a new item and an included one, and the argument above holds. To go by fewer builders is [bug 490](bug-490-a-third-chose-a-fate.md).

**Its mark** in the outside check once covered any `undecided` of an included item at a relay on an old or empty disk. It now covers only the case that the argument is for: the relay was sent the item again, took it as `undecided`, and has said nothing else of it since.
Row 31 is about right answers, so the mark is `Grave`, and the miss says whether the relay had told the item as final.

**Searches are gone.** [Vouchers and fates](../one-question.md) now tell what they did. An item that a restarted relay takes is cleared by the vouchers of over a third of the builders, if those have caught up, where it needed a quorum's search. What is left is the time in which too few builders can tell, as above.
