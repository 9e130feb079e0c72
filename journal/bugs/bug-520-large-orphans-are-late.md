# Bug 520: large orphans take over six ticks to reach every builder (partly fixed)

This is what [allowances](../allowances.md) left of [bug 405](bug-405-many-orphans-are-late.md). Each case is a late delivery. An item that is delivered too late expires, even if it is `replicated`, so this is a loss. Nobody is told anything false.

| case | how late | source |
| --- | --- | --- |
| A builder that alone has a twin's segment may learn so only from the block that has the other. | One honest block. | read |
| Hostile relays all spend their allowances at once, on segments no larger than the twin's. | Up to 3 more blocks, for 200 MB. They can do that about once in 10 minutes. | virtual time |
| An origin has over 64 orphans, which a hostile builder can arrange by holding a twin's segments back for 32 s. | A block more for each 64. | read |
| **More is vouched for than the allowance holds.** The one honest voucher has restarted, and forgotten what the origin drew. Or the relay has a third process, as after a restart. | The rest goes at 1,000 items a second, shared with the origins that have drawn on their allowances. What the ration leaves comes on top. | read |
| **An excess segment is at just 14 honest builders,** and hostile ones tell only one of those that they hold it too. That one vouches, and the segment has no allowance. | 6 blocks among 100 or 400 hostile relays, if hostile clients send the twin further bundles. | virtual time, by a reviewer |
| Down and hostile builders together are a third, and the hostile ones vote but deny holding anything. | A block has 2,048 such items of all origins. Those builders could halt the chain instead. | read |
| `logged` items of very many relays that are removed at once. | A former key is a stranger at a builder's door, which has 8 spare turns a second. | read |

The first row in bold is a backlog that [no builder can tell from a flood](bug-15-a-backlog-is-no-flood.md), and under attack it can outlast any item.

**A loss in a cut, since fixed,** was reproduced at 8a60a6c6 by someone who did not write the code. There are 40 builders, and a block takes 4 s. One honest builder is cut off for about 12 s with the 13 hostile ones, which tell it that they keep everything.
`Will.keptInReach` then had it vouch for the excess segments of a twin, whose load leaps to 2,000 items a tick. The cut heals, and other honest builders propose every block. The hostile relays have used up their allowances and the common room.

| cut | hostile relays, and the items in a rival | the twin's items live for | blocks after the one that shows the twin up |
| --- | --- | --- | --- |
| no | 25, 999 | 30 s | 1 |
| yes | 25, 999 | 30 s | **2,000 items expire** |
| yes | 25, 999 | 110 s | 8 |
| yes | 25, 999, which no block can take | 110 s | 8 |
| yes | 25, 400, with new rivals at every builder in every tick | 110 s | 24, or 96 s |
| yes | 25, 200; or 1, 1 | 110 s | 1 |

Each row is one run. No item with 110 s to live was lost, but the fault model allows 400 hostile relays, and no more than 25 were tried.
The test has no twin process and no client: it counts a segment as `replicated` once the honest builder stores it as a replica, since the hostile ones can give the other 13 vouchers.

**Fix.** `Will.keptInReach` is deleted. A builder vouches for an excess segment only once a quorum keep it, in a cut as at any other time. So at least 14 honest builders have the segment, where one did.

**Cost.** A busy relay that reaches over a third of the builders, but no quorum, now answers `unconfirmed`: [bug 700](bug-700-a-busy-relay-needs-a-quorum.md).

**Still open** are the rows of the first table. None has been seen to make an item expire, but a short-lived item could by each.

**Tests.** `TestNothingThatWasVouchedForInACutExpiresAmidHonestBlocks` is the second row of the second table. It failed before the fix, and has the tag `sweeps`. `TestAnExcessSegmentsVoucherWaitsForAQuorum` has the rule alone.
`TestBusyTwinsSegmentsReachEveryBuilderByTheNextBlock` is expected to fail. Three processes with one key have 10,000 items each, and each one's are at one builder.

**Left to try.** Prints in the builders' announcements would show a twin within a tick. A quota at the door for former keys.

## A voucher that restarts

A builder that starts now asks the others what each origin has drawn, and believes as much as over a third report (`bequest.Survey`). So it no longer vouches at once for a segment that they have no room for.
`TestABuilderThatRestartsLearnsWhoHasDrawnAnAllowance` fails without that.

The loss itself was not reproduced. In virtual time, among 40 builders and 25 hostile relays, a restarted builder vouched for a bundle of a twin whose allowance was spent, and the ration got it into the next block. It now withholds that voucher.

**Cost.** One short call to each other builder after a start. An older builder answers it with no debts.

**Left of that row:** a builder that restarts in a cut, or vouches before the answers have come, and a relay's third process. To vouch for nothing until a quorum has answered would close the first two, and end `replicated` after any restart in a halt.

## An attempt on the first row

A builder was made to ask the others about an origin's live segments as soon as they passed two claims, so as to find a twin before any block does.
In `TestBusyTwinsSegmentsReachEveryBuilderByTheNextBlock` that left 15,000 items for further blocks, in place of 9,500, so it was not kept.
The likely cause, which was not traced: a block has only 2,048 items of a known equivocator until a quorum holds them, and takes an unknown one's whole. Prints in the announcements would meet the same limit.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. Nothing here shows that no fix is possible. The attempt on the first row was measured once and not traced, so it says nothing sure about prints.
A starting builder need not choose between waiting for a quorum and not waiting. It could withhold vouchers only until the builders in its reach have answered or timed out, which would close the second case and spare a halt.
The survey also learns nothing while hostile and absent builders leave only a third to report.

## A segment at just 14 honest builders (fixed)

That row was a loss, and a developer reproduced it in virtual time. Fourteen honest builders of 40 have a twin's excess segments, and get no turn. The 13 hostile ones tell one of them that they keep those too, and bequeath 25 hostile relays' rivals without end.
Of 14 segments that were vouched for, 6 missed the second block, and **2 were in none of 11 honest blocks,** which is 40 s.

**Cause.** Only the voucher knew that a quorum kept the segments. To every other builder they looked like the hostile rivals, and shared the ration with those.

**Fix.** The missing invariant: **what a builder vouches for on a quorum's word, every honest builder can come to know.** A voucher now waits until a quorum know that a quorum keep the segment, as in Bracha's reliable broadcast.
Fourteen honest builders then say so, which convinces any other, and the segment leaves the ration (`bequest/secured.go`). If all builders keep it, there is no second round.
With one builder deceived, the excess segments now get no voucher. With all 14 deceived they do, and all are in the second block.

**Tests.** `TestWhatABareQuorumKeepsIsIncludedIfItIsVouchedFor`, with the tag `sweeps`, and `TestWordThatASegmentIsSecuredSpreadsBeforeAnyVoucher`. The attack was not played on real processes.

**Cost.** One more round trip for an excess segment while any builder is down or hostile: [bug 941](bug-941-a-second-round-before-a-voucher.md). Simulated `bundles` and `gateway` have the same figures as before.
Hostile relays' orphans skip the ration too, once over half of the honest builders have charged them to their origins. The answer uses bits that were always clear, so the protocol's number stays. An older builder counts as knowing, so the invariant needs the honest ones upgraded.

## The last resort, tried

What is left is the segments that are vouched for at once. A trial made every voucher wait for a quorum. In simulated `inclusion`, 28.5% of the requests then ended `unconfirmed`, against none, and no halt would have any `replicated`.
It was not kept, since it saved no item that we could lose. A twin's whole allowance was spent beyond a cut, among 25 hostile relays, and one builder vouched for a further bundle: the ration still got that into the second block. More hostile relays were not tried.
Nor would it mend the first two rows. Thirteen honest proposers can lack a segment that a quorum keep, and no rule on vouchers makes its bytes travel sooner.

## A spent allowance, and the queue behind it

**The loss.** A twin's other processes have spent its allowance at every builder but one, which vouches at once for a bundle. Among 40 builders and 100 hostile relays, in virtual time, the bundle lived for 30 s and was in none of nine honest blocks.
The first segment of a bequest chooses its proof, and what an heir had room for went first. Hostile rivals kept finding room, so the bundle seldom left.

**First fix.** What the giver has vouched for has the first claim on its pace (`Offer.wanted`). `TestWhatABuilderHasVouchedForLeavesAheadOfRivalsThatFindRoom` has the rule alone, since the whole attack takes 100 s to play.

**What that left.** Hostile relays get the same builder's vouchers, and stand in that queue. They need not spend their allowances: two versions that no block can take leave an heir no room for a third.
They need no cut either. The builder vouches first, and hostile builders spend the twin's allowance afterwards, with bundles that they have held back. `queue` in the relay's tests plays this.

| virtual time, one run each | the twin's three other bundles | blocks of 4 s after the one that shows the twin up |
| --- | --- | --- |
| 25 hostile relays, with 500 items each | claim room | 6 |
| 400, with 100 items each | claim room | **22** |
| the same, in a cut | claim room | **20** |
| 400, with 100 items each, in a cut or not | are excess | 1 |
| 400, with 999 items each | are excess | 1 |

So the queue harms only a segment that has no room. The missing invariant: **all of a key's claims that its voucher may not know of fit in its allowance.** Three things broke it.

| gap | fix |
| --- | --- |
| Each life of a relay had a whole claim. An empty disk shows no former claim, and no disk showed those that had ended. | A checkpoint keeps what was spent. For 430 s after a start on an empty or damaged disk a relay has a sixteenth of a claim, and the allowance has room for two such. |
| A claim faded from the moment that its segment ended, so two processes with no restart could pass the allowance within a long cut. | A claim counts in full for 430 s: the longest life, and the 310 s for which a builder trusts what it knows. |
| A builder never learnt what was drawn and settled while it was cut off. | It repeats its survey every minute. After 250 to 310 s without a quorum's answers, it vouches for nothing at once. A relay in so long a halt needs a quorum anyway. |

| option | verdict |
| --- | --- |
| A builder that hears no quorum vouches only for what its pace carries in two blocks | Not built. The second row above has no cut, so this would not close it. At full size it would end `replicated` in a halt after about 15 items of each relay, by arithmetic. |
| Room at each heir for each pair of voucher and origin | Not built. Hostile nodes could fill 13 × 400 of those. So each could be only about 60 items, which hostile clients can fill ahead of an honest one. |
| A claim fades only while the relay gets a quorum's vouchers | Not built. Hostile builders that straddle a cut can carry those across. |
| A young claim after every start, so that no disk need keep anything | Built. At a small rating that is 4 items, and a restart in a halt left 25% and 16% `unconfirmed` in two simulated scenarios that allow 1%. |
| A builder trusts its survey for only 120 s | Built. It ended `replicated` in halts of 90 to 250 s, where that is promised. |
| A young claim at a network's launch too | Not built. Every bundle of the first minutes would wait for a quorum. |

**Cost.** The allowance is 6% larger, and so is a hostile burst. A relay that has spent its claim in a halt, or lost its disk, signs a bundle as excess for seven minutes, unless its load has earned it the room.
That costs a round trip between builders, and `replicated` in a halt: [bug 700](bug-700-a-busy-relay-needs-a-quorum.md). No mark was changed.
Three simulated runs have the same figures for `replicated` as before: cuts of 90 s and 190 s that leave each side two builders of four (0% and 22% `unconfirmed`), and a gateway that restarts under 1,000 items a second in bundles.

**Still a loss,** since hostile nodes choose how long the item waits:

- The relay loses its disk while the chain has under 120 s of blocks. `TestInANewNetworkNoLivesOfATwinLeaveItsBundleInThatQueue` is expected to fail.
- It loses its disk three times in 430 s, which passes the room for young claims. Or it starts on a disk that lacks its last claims, and shows no damage: an old copy that does not show, or one that is restarted again before its first checkpoint, 6 s after its start. By reading.
- Its one honest voucher restarts, and vouches before a quorum has answered its survey. Or hostile builders make up that quorum, and no more than a third of the builders report the debt. Both need an allowance that was spent over seven minutes before. By reading.

**Only late** are the first three rows of the first table: each has a bound that hostile nodes can't move, though that bound is over two blocks.

**Tests.** `TestNoLivesOfATwinLeaveItsBundleInAQueueOfHostileRelays`, and the same with 400 in the long tier, take the twin's bundles from a relay that loses its disk. `claim_test.go` has each of the three rules alone.

**Two more gaps, since closed,** were found by [an independent test](../reviews/review-of-claims-appeals-and-calls.md). A relay that had lost its disk got a whole claim back at its next restart, and one whose folder showed itself to be a copy had a whole claim at once.
What a relay may have forgotten now counts as spent, so the checkpoint keeps it. Each restart begins its 430 s again.
The tests are `TestARestartDoesNotGiveBackTheClaimThatWasLostWithADisk` and `TestARelayOnACopyOfItsFolderCountsTheClaimsThatItMayHaveForgotten`.

## Since then

[Debts lapse, and a relay's log counts as claimed](../spent-allowances.md). That closes the restarted voucher, and the restart before a checkpoint, also for items that are in no log. That page also has two further cases that need no fault of a disk, the list of what is still a loss, why no rule closes all of it, and [the messages that would](../spent-allowances.md#what-would-close-them).
