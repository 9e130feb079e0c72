# Bug 87: a relay believed a wrong clock that its peers or a hostile builder confirmed (partly fixed)

**Found by** the review at 2efa78f.

**How it showed.** The documents admitted it, but review could not show it, and it was first taken for refuted: a relay whose one link to a builder denies its clock dials others, and
learns the time from a third of them. `scenarios/regressions/wrong-clock-one-builder.toml` holds that, with 256 relays and 4 builders.

Someone else then ran that scenario in a network of one builder. The relay came up 2 s ahead, about 80 of its items were late, and a few were never included.
A hostile builder could confirm a wrong clock though an honest one denied it. And on real processes two relays that restarted an hour ahead behind a cut confirmed each other, and refused everything after it had healed.

**Cause.** Whoever confirmed a clock first had the last word. A confirmed clock could be disputed, but not set.

**Fix.**

- A relay's time is provisional until a third of the builders have confirmed it. Until then a third that deny it and agree can set it. One builder's denial makes it ask one after another, whoever confirms, unless it has seen a batch of that date.
- A time that a third have taught it is left for its wall clock only on the word of a third, or of a batch. Without that, the liars led it back every three seconds.
- A time that was learnt is learnt again as it drifts. It used to be disputed first, and the node was not ready meanwhile.
- In a network of one builder, a starting relay learns the time from that builder, if it is sure and denies the relay's clock.

**Tests.** `TestAHostileBuilderCannotConfirmARelaysWrongClock`, `TestARelayWhosePeersConfirmedAWrongClockLearnsTheTimeWhenBuildersComeInReach`, `TestARelayThatOnlyLiarsAnswerLearnsTheTimeOnceItsItemsAreLate` and `TestALearntTimeIsLearntAgainAsItDrifts`, each of which failed before. `conformance/run two-relays-wake-ahead` held in one run, but it had failed only by chance.
For the last rule, `TestPeersCannotConfirmAWrongClockThatTheOnlyBuilderDenies` and `scenarios/regressions/wrong-clock-sole-builder.toml`.

**Attacked.** Someone who did not write it found three faults on the stage. Only the last needs an attacker. Each is mended, with a test that failed before.

- **At full size a relay with a wrong clock never learnt the time.** Its dials are [rationed](bug-95-a-storm-of-dials.md), and after 8 s it went back to the builders that it had asked, before it had heard 14.
  With a genesis of 4,000 relays and 40 builders, of which its own peers and the builders ran, it was not ready in 30 s, and now is in 9 s. `TestARelayWithAWrongClockReachesAThirdOfTheBuildersHoweverLongThatTakes`.
- **A slow clock passes the date of an old batch,** which ended its being provisional. If a peer shared the error, the relay stayed disputed for good. A batch now only spares the asking. `TestTheDateOfAnOldBatchDoesNotBearOutASlowClock`.
- **Among 40 builders, of which 11 confirmed its error, it kept the wrong time** for the 25 s of the run, though 11 others had denied it. It dialled again those that it had asked, and dropped them unheard, which put off all its dials. `TestNorCanAQuarterOfManyBuilders`.

**Cost.** A hostile builder that denies a right clock can make a starting relay dial a third of the builders, and wait up to 14 ticks. With one builder, a relay takes its word, right or wrong.

**Still open.** A relay that hears no honest builder believes its own wrong clock, if its peers or its hostile builders confirm it. Its first late item makes it seek others, and in the test it had the time 3 s later.
What it has accepted by a fast clock waits until that tick comes, and is then included. It [deletes nothing by it](bug-10-two-relays-one-wrong-clock.md). The third test above is expected to fail for those seconds.

So does one that hears honest builders deny it, but fewer than a third before its wait ends. With ticks of 3 s and 11 liars among 40, it was ready with the wrong time at 8 s, and had the right one by 14 s (`TestNorCanTheyWhereTicksAreLong`).
To wait on would let one hostile builder keep a relay with a right clock unready, wherever a third can't be reached.

Where no builder is in reach, no fix is possible. A relay with a right clock and live peers must be ready in 10 s, builders or none. One that shares a wrong clock with its peers hears just the same, so it is ready too.

**Tried, and not kept.** Every starting relay asks until its time is no longer provisional, for up to 14 ticks. With 120 relays and 40 builders in the simulator, the slowest was then ready in 6.9 s where it had taken 1.4, which is the whole of that wait, after which its peers decide again.
`a-long-tick-returns-late` failed, with 21 s. So dialling one builder after another is too slow to close the case where there are many.

**Tried too.** At the first denial a starting relay dials a third of the builders at once, with no ration. Within its two links to builders, that was worse: they pushed each other out, and with long ticks it had not learnt the time in 20 s.
With room for them all for 2 s, it never believed the wrong time in `TestNorCanTheyWhereTicksAreLong`. But that is 14 links where 2 are promised, and any one hostile builder could make each of its starting feeds open them.

**Left to try.** Nothing that ends it, since a relay that reaches no builder must go by its peers. Asking by calls that are no links would keep the bound, and narrow only the case of long ticks among liars.
It would take the same 14 handshakes, where [the dials of many relays are a bug already](bug-95-a-storm-of-dials.md).

**No more false rejections.** Such a relay answered 422 `expires_too_soon` for valid items. With a chain, it now blames an item's expiry only if a batch's date, or a third of the builders, have agreed with its time since that was set; otherwise it says `not_ready`. `TestARelayThatOnlyLiarsAnswerRejectsNoValidItem` failed before.
The cost is a 503 for a bad expiry between a start and the next batch, where a relay hears under a third of the builders. A slow clock passed the date of an old batch too, so since [bug 280](bug-280-a-slow-clock-ends-a-wiped-relays-doubt.md) only a quorum's answers bear a clock out.

**A clock that is slightly off** was found by reading that fix. Those answers bear out a clock that is up to four ticks wrong, and the relay then judged expiries by it to the millisecond.
Among liars, a relay that was 1.4 s slow said `expires_too_late` of an item with 119.2 s to live, and one that was 1.4 s fast said `expires_too_soon` of one with 3.8 s.
A relay now rejects an item only if, at every time that the quorum's answers allow, the item is past a limit or within a tick of it. `TestAClockThatIsSlightlyOffRejectsNoValidItem` failed on both sides before, in virtual time.
The cost is a short wait, or a 503, for an expiry that is up to three ticks out of range.

**A suspension** gave the last false 422. A relay's machine stands still, with both clocks, after the answers came, and then all its links lie. Its clock is behind, so a valid item seemed to expire too late.
No answer from before the item came can rule that out, however fresh it seems. So the relay notes when it first saw the item, and rejects it only by a time that it was told in answer to a later question.

- With a chain it asks for the fates of no items, at most once a tick for all such items, and takes the times in a quorum's denials. The client waits meanwhile, for up to its 2 s.
- With no chain, half of its peers must have echoed a later beat. That needs no question, and takes up to two ticks.
- `expires_too_soon` needs none of this, since a suspension can only put a clock behind.

`TestASuspendedRelayAmongLiarsRejectsNoValidItem` and `TestWithNoChainOnlyPeersThatHaveSpokenSinceMakeAnItemExpireTooLate` failed before. The question could have gone in the pledges, as the first does, but those wait for four nodes' ticks in turn, which is longer than a client has.
The cost is a byte in each denial, and a 503 in place of this 422 while no quorum is in reach. With ticks of over 1 s the first try may get a 503 too, and the next try the 422. An item that becomes valid during the wait is accepted.

**Why [bug 870](bug-870-the-first-clock-wins.md)'s rule is not a relay's.** Only a quorum may overrule a builder's clock, since builders' times make quorums. A relay's time makes none, and it has links to two builders.
It already needs a quorum's answers before it blames an item or dates its start. To need them before it is ready would keep every relay that starts in a halt unready, though its clock is right.
