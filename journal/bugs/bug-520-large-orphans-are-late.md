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
