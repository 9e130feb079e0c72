# A spent allowance can't be made harmless

**The problem** is what was left of [bug 520](bugs/bug-520-large-orphans-are-late.md). One honest builder has vouched at once for a twin's bundle, the twin's [allowance](allowances.md) is spent at the others, and the bundle stands in that builder's queue behind 400 hostile relays.
We looked for one rule that would close every case: what a builder has vouched for has a bounded way into a block, whatever any allowance says. **There is none,** unless a relay that restarts in a halt gives up `replicated`. Three cases are closed by themselves, and two more were found.

## Why there is none

A builder that hears only 13 others can't tell a halt from a cut beside 13 hostile builders. In a halt each relay is owed `replicated`, and today gets it for a bundle, also after a restart ([bug 700](bugs/bug-700-a-busy-relay-needs-a-quorum.md)).

1. Take 14 builders, 401 relays, and the target's network. In a cut of 20 s or more, each of those builders gets a bundle of 1,000 items from each of those relays. All 5,614 bundles differ.
2. Choose any one of the builders, and any one of the relays. Let both be honest, and the other 13 and 400 hostile. That is within the fault model.
3. The honest relay signs its 14 bundles in 14 lives, each on an old disk that doesn't show. Hostile builders keep 13 of them. No life can tell itself from a plain restart in a halt.
4. The honest builder must vouch for its 401 bundles, since it sees 13 builders that say they hold them too. So the honest relay's client hears `replicated`.
5. The cut heals, and the hostile builders act just as the honest one does. The other 26 see the same for every choice in step 2, so they must include all 5.6 million items. The honest builder's own turn may be 400 s away.
6. Blocks that are 10 s apart hold 400,000 items, so 4.8 million in the longest life. Some bundle is left out, and step 2 may have chosen it.

The same holds for empty disks in a network that is new, or seems so to the relay, since no life can tell itself from the first. It holds for any order of the queue, and any use of proposals.
It does not show that today's threshold, of two whole claims, is the best. Each further claim that an allowance holds costs every builder 148 MB in a hostile burst, and moves the threshold by one life.

## Options

Every figure is from virtual time, one run each: `queue` in the relay's tests, with 40 builders, blocks of 4 s, and a twin whose allowance is spent.

| option | verdict |
| --- | --- |
| Room at each heir for each voucher, beyond any allowance | Built: [the patch](results/room-for-each-voucher.patch), and the table below. Not kept. |
| The voucher's own proposal | Not built. Its turn can be 40 blocks away, and every voter would fetch the whole queue from it within a round. |
| Origins that have provably cheated go last in the queue | Not built. It would pass today's tests, whose hostile relays sign three versions. They can as well spend their allowances exactly as the twin did. |
| A builder vouches at once for only as much as it can deliver | Not built. By step 6 that is about 300 items of each relay if all 40 builders have queues, and only if hostile nodes may fill every block. Every bundle would wait for a quorum, and bug 700 would begin far sooner. |
| A claim grows with a process's time of running, so that no disk matters | Not built. It closes the cases of disks, at the cost of [a young claim after every start](bugs/bug-520-large-orphans-are-late.md#a-spent-allowance-and-the-queue-behind-it): 16 to 25% `unconfirmed` after a restart in a halt. |
| Builders count a seat's lives, and a life claims only once over a third have counted it | Not built. It needs a new message through the couriers. It would make an old disk show, unless cuts part several honest builders, and seems the best way to narrow the loss further. |
| **Debts lapse** | Kept, below. |
| **The log counts as claimed** | Kept, below. |

| hostile relays, and the items in each one's segment | blocks without room for each voucher | with 9 MiB for each |
| --- | --- | --- |
| 25, with 500 | 6 | 1 |
| 400, with 100 | 22 | 21 |
| 400, with 600 | not played | 20 |
| 400, with 999 | not played | 2, probably since the twin's bundle is lighter than theirs, and fits first |

That room turns the expected failure, which has 25 hostile relays, and cures nothing among 400. It also lets hostile nodes have each builder hold 360 MiB more. The figures without it are from the bug's page.

## Debts lapse

A relay had its claim back after 430 s, but builders repaid an allowance only as blocks had room, and in shares with hostile relays. So an honest relay's old claims could fill its allowance, and its voucher had to know that: by a survey, which hostile builders could mislead, and which a restart lost.
The missing invariant: **no claim takes room for longer than its relay counts it.** What an origin has drawn now lapses after 310 s, and it can be drawn only in the 120 s that the segment lives.

- That closes the case of the restarted or misled voucher, and the spent allowance of [bug 118](bugs/bug-118-builders-that-decline.md).
- The rule that a builder vouches for nothing at once after 310 s without a quorum's answers is deleted, with its test. The survey stays, since it is all that tells a builder of the open cases below.
- **Cost,** by arithmetic. A hostile tenth can repeat its burst every 310 s, also in an overload. That is 1 MB/s, or 15% of the rating, beside the 5% that is repaid; up to twice that if its own load is the whole rating. No builder holds more, since a burst has expired before its debts lapse.
- **Test:** `TestWhatAnOriginHasDrawnLapsesBeforeItsRelayClaimsAgain`.

## The log counts as claimed

A relay that was killed within 6 s of signing a segment signed its items again, with its whole claim. So **plain kills passed the allowance,** with no fault of a disk: 300 items were claimed for five times in five lives.
Now the records of the log count as spent, until their former segment comes back from a peer. A relay writes a checkpoint as soon as it starts with more spent than its disk says, and claims nothing until then. That also keeps the young claim of a disk that was damaged or copied, through a quick second restart.

- **Cost.** One more checkpoint at such a start. Items whose segment no peer had count twice, as those whose segment came back always did.
- **Tests:** `TestARelayThatIsKilledAgainAndAgainClaimsNoMoreForItsLog`, `TestARelayThatIsKilledSoonAfterItsDiskWasDamagedHasOnlyAYoungClaim` and `TestARelayClaimsNothingUntilItsDiskHasWhatItsFormerLivesSpent` fail without it.

## An advance for items that are in no log

Items that were [spared the log](sparing-the-log.md), or salvaged from another segment, left no trace of their claim until a checkpoint had their segment. Two new tests showed that plain kills passed the claim of 371 KB:
a relay that salvaged 300 items claimed 495 KB in four lives, and a busy one that was killed once claimed 383 KB.

The missing invariant: **whenever a relay is killed, its disk counts all that it has claimed.** So a checkpoint's `Spent` now includes an advance, and what passes the advance is signed as excess (`outbox/advance.go`). No field is new, and an older release takes the advance for spent, as this one does.

| option | verdict |
| --- | --- |
| A start with an open lease has only a young claim | Not built. Each further kill would forget another young claim, and salvaged items have no lease. |
| Every segment with such items is excess | Not built. That is every segment of a gateway. Salvaged items would have only the common room, which widens [bug 118](bugs/bug-118-builders-that-decline.md). |
| A relay stops sparing its log when the advance runs out | Not built. It would write 128 KB for each item just when its disk has stalled. |
| **An advance of four of a busy relay's segments, and one for each salvage** | Kept. |

- **Cost.** Salvaged items wait for a checkpoint, which is usually a tick and at most three. The copies with which a starting gateway declares its load are always excess. A busy relay that restarts has four ticks of its load less to claim for 430 s, and a relay that is not busy loses nothing.
- **Tests:** `TestARelayThatIsKilledAsItSparesItsLogDoesNotClaimThatRoomAgain` and `TestARelayThatIsKilledAgainAndAgainClaimsNoMoreForWhatItSalvages` fail without it.

Simulated, one run each: `gateway` for 100 s, with 2,000 items a second at one relay, 4 builders and blocks of 10 s.

| the gateway restarts | `replicated` before: p50, p99 | now |
| --- | --- | --- |
| never (the scenario as it is) | 655, 964 ms | 655, 964 ms |
| once | 653, 932 ms | 658, 993 ms |
| once, with a builder down | 785, 1,368 ms | 820, 1,352 ms |
| three times | 746, 1,069 ms | 759, 1,071 ms |
| three times, with a builder down | 859, 1,318 ms | 868, 1,324 ms |
| once, and later two builders are down for 10 s | 2.4% `unconfirmed` | **3.9%**: [bug 700](bugs/bug-700-a-busy-relay-needs-a-quorum.md) begins sooner |

## A case that needs no fault of a disk

A relay has its claim back once a segment ends with a quorum's vouchers. But those may be 14 honest builders' and 13 hostile ones'. The other 13 honest builders may have had the twin's rival, and reserved room for the segment as an orphan.
Three such bundles spend the allowance at those 13, and 13 reports convince no survey. Hostile relays then fill the queues of the 14 that still have room.

| bundles included before | hostile relays, and the items in each one's segment | blocks |
| --- | --- | --- |
| 0 | 25, with 500 | 1 |
| 3 | 25, with 500 | 3 |
| 4 | 25, with 500 | 4 |
| 3 | 400, with 100 | 4 |

That passes the two blocks that are promised, and no item expired. We did not find out what ended these waits, nor whether hostile nodes can stretch them. The bundle has only the same queues to rest on, so the case is listed with the losses.
Our first five versions of this attack all ended in one block. It needs the twin's second process to spend its claim too, and the hostile relays to be known for rivals beforehand, or the twin's bundle leaves before they are in the queue.

Nobody can tell this from a harmless state. To the relay, 13 builders are down; to the voucher, 13 lie; to each of those, one honest builder and 13 hostile ones have the segment. We have no proof that it can't be closed.

- To count a claim until *all* builders vouch would make most segments excess while one builder is down.
- To forgive a debt when its segment is included would let hostile relays draw their allowances in every block.
- **A builder could count its own live segment as drawn once it sees a rival, but the attack needs no rival.** The 13 need only get the bundle from a hostile builder, and not from an honest one before its block. The relay begins to run twice afterwards.
  With no rivals, and 3, 4, 5 or 8 bundles before, the twin's bundle waited for 2, 3, 4 and 4 blocks. So that rule was not built: it could pass the first test and cure nothing.
- To forgive a debt as far as the origin's credit would have carried the segment is no better. The 13 have another view of that credit, and hostile relays can empty the store that pays for a backlog.

## A busy relay's load fades under its claims

A relay may claim a third of its load, and its items live for up to 120 s. But a builder's count of that load fades by a factor of e in 24 to 48 s.
Hostile builders can keep the segments back for so long. In a test, a relay with 1,000 items a second claimed three bundles, and 100 s later the builder had room for two, its twin's included. No disk or restart plays a part.
By arithmetic, with blocks of 1 s, a relay can so leave no room for its twin's bundle from about 50 items a second, and take the whole allowance from 180.

| option | verdict |
| --- | --- |
| A builder keeps each origin's highest load for 120 s | Not built. Hostile relays could earn that in turns, and pass the 704 MiB that bounds all reserved orphans. A builder that missed the load has none to keep. |
| A relay claims nothing for its load | Not built. Nearly every segment of a gateway would wait for a quorum. |

## What would close them

Both cases have one cause. **A relay takes its claim back, and earns its load, by a quorum's vouchers, which it can show to no other builder,** since a voucher is a MAC.

| case | the change to the protocol |
| --- | --- |
| A bare quorum's vouchers | Vouchers are signed. A segment's title names the earlier segments whose claims it uses again, and a bequest carries a quorum's vouchers for those. An heir then forgives their debts before it looks for room. A quorum vouches for one version of a name, which has had its credit, so liars gain nothing. |
| A load that fades | The same vouchers, for the segments whose load a claim rests on. An heir gives room for a third of those to each of two processes, once, whenever it is drawn. That needs a larger bound on reserved orphans. |
| Old and lost disks | A message in which builders count a seat's lives, as in the table of options, and the life's number in the title. By the argument at the top, a life must then wait for a quorum before it claims, so a relay that restarts in a halt has no `replicated`. |

None of these was built, so each is only an argument.

## Still a loss

| case | test, expected to fail |
| --- | --- |
| Claims that a bare quorum vouched for, as above | `TestNoBundlesThatAQuorumVouchedForLeaveATwinsNextInThatQueue`, and with no rivals `TestNoBundlesThatWereSlowToReachABuilderLeaveATwinsNextInThatQueue` |
| An empty disk, if the relay hears of under 120 s of blocks. Hostile peers can hide the rest. | `TestInANewNetworkNoLivesOfATwinLeaveItsBundleInThatQueue` |
| An old disk that doesn't show | `TestARelayOnAnOldDiskThatDoesNotShowClaimsItsAllowanceOnlyOnce` |
| Three or more lost disks in 430 s | `TestARelayThatLosesItsDiskOftenClaimsNoMoreThanItsAllowance` |
| A busy relay's load fades under its claims | `TestWhatABusyRelayClaimsLeavesRoomForItsTwinsBundle` |

The last three tests show only that the allowance is passed. `queue` shows what follows.
