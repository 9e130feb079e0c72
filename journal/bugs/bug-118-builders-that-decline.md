# Bug 118: builders that decline a surrounded relay kept it from all others (partly fixed)

**Found by** someone who tried to break the fixes for censored relays.

**How it showed.** We changed the three hostile builders of `scenarios/open/a-lane-of-censors.toml` so that their beats say that they do not subscribe, as one that is short of time does.
**92 accepted items expired,** and reached no honest builder. With 128 relays and 13 builders, where places are plenty, nothing was late.
The lab now has that attack, as `declining`. It is used only where it is named, so the searches' seeds draw what they did.

**Causes.**

- All the feeds of a builder that declines look for others, and fill their spare places. A full builder believed a relay's need only at its home, the first of its builders that is alive, and the hostile one is.
- A relay has two places for builders, and gave them by rank to those that it did not doubt. It judges only those that subscribe. So two that declined kept both.
- Each refusal doubles a lane's wait, so a relay that had been turned away rested for 16 s, whatever it held.

**Fix.** No one builder decides whether a relay gets to the others.

- Away from home, a relay in need is a *guest* for 4 ticks. It goes before other strangers, and never before a feed that the layout chose. Each builder has it once in 4 ticks for each builder there is, so a liar holds one such place on average.
- A builder that a relay has dialled takes the place of one that declines. One that nobody dialled does not.
- A relay that no builder serves, and whose live segment has too few vouchers, dials each builder in turn. That is within bug 95's ration, and not while it is cut off.

| simulated, one run each | expired before | expired now | pairs late now |
| --- | --- | --- | --- |
| the first case: 1,000 relays, and 3 of 10 builders | 92 | 0 | 7, the worst at 7.8 ticks: [bug 81](bug-81-censored-all-round.md) |
| `scenarios/regressions/builders-decline-surrounded-relays.toml`: 400, and 1 of 4 | 52 | 0 | 0 |

**Tests.** That scenario, `TestARelayWhoseHomeDeclinesItFindsAPlaceElsewhere`, `TestTwoBuildersThatDeclineARelayDoNotKeepItFromTheOthers` and `TestARelayWhoseSegmentsAreNotVouchedForTriesEveryBuilderInTurn`.

**Cost.** A relay with no builder gets no vouchers, so it makes up to one more dial a second while it has items pending. A guest can push out a relay that had a spare place by its rank.

**Tried,** and not kept. To believe every need in full at every builder let nothing expire, but a few liars could then take the places of all.
To count a builder as home only while its beat lists the relay is no use, since a hostile one lists it.

**Still open.** Need can't be checked: a liar can make true segments and show them to nobody. At full size a builder has one or two places to spare in a shard, and the shard has 25 hostile relays.
If they come in turns they hold one place at every builder for 50 s in 80. `TestLiarsCannotKeepASparePlaceFromARelayInNeed` shows it at one builder, and is expected to fail. The lab has no such attack.
A layout with under 8 places in a shard may leave a builder none to spare.

**Attacked** by a tester who did not write it, by reading and in the simulator only, since it takes hostile builders and hundreds of relays. The scenario with 400 relays passes with seeds 1, 2 and 3. The first case, with 1,000, was not played again.

**Spare places across shards were tried,** in one builder's table at full size: a guest could push out a stranger of any shard, of which there were 28. One shard's liars then kept nobody out.
But every shard has liars, and all 400 kept the relay out for 28 s, where 25 do for 50 s now. That still lets items expire, and lets guests take all of another shard's spare places. It was not kept.

**Left to try.** Take a needy relay's segments on a short call that needs no place, within a budget of checks.

**Since then** [tries](../repair-budget.md) have replaced the round of all builders. A relay whose builder declines it dials no other unless its vouchers are overdue, so the spare places stay free. Liars can still take them.

## Appeals

The short call is built. A relay that a builder has turned away, and whose segments are long overdue, [gives them to one builder after another](../../docs/protocol/mempool.md#appeals) as orphans.
They draw on the relay's own allowance, which no liar can use, and the builder passes them on to the others.

**Tests,** in virtual time. In `TestARelayThatGetsNoPlaceHasItsItemsIncluded` no peer passes anything on and no builder gives a place, and items with lives of 15 s are included.
`TestAppealsGetARelayNoMoreThanItsAllowance` and `TestABuilderHearsARelaysAppealsOnlyNowAndThen` bound what a liar gains. They replace the assertion that no relay with a seat may hand on its own segment.
On real processes appeals were seen on [a thin line](bug-770-a-line-too-thin-for-one-proof.md), and behind the proxy that is described below.

**Cost.** A hostile relay can now spend its allowance with no builder's help. At full size a hostile tenth can have each builder check 2.5 more proofs a tick, and hold 128 MiB of calls.

**Still open.** Liars still keep the places, so the relay gets no vouchers and answers `unconfirmed`. Each hostile builder that it calls costs it 4 to 20 s.
After about 1,100 such items its segments are excess, and have only the common room, which liars can fill. Since [bug 710](bug-710-twins-split-the-builders.md) there are appeals with no chain too. Left to try: such a relay could refuse what would be excess.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The trials with places did fail, for the reason given. The cost of appeals is understated in two ways, beside [bug 885](bug-885-an-opening-takes-quadratic-time.md). Neither was played.
A bequest stays in memory whole until its reserved orphans are merged, and the 128 MiB don't count that. So a hostile tenth can have a builder hold up to 400 bequests of over 3 MB each, and as few as two are merged in a tick. That is now mended, as [bug 932](bug-932-appeals-stay-in-memory.md).
And a call takes its room as soon as it names a size. Liars that get 400 calls through the door can so end every appeal of over about 300 KB, which is a proof and 18 full rows.

## A relay that is appealing refuses its excess

An excess segment has only the common room, and an appeal gets nothing else, so liars chose how long its items waited. From an appeal on, a relay now answers `relay_busy` to what would pass its claim (`Outbox.Delivers`).
`TestARelayThatIsAppealingRefusesWhatWouldBeExcess` fails without that: the relay signs an excess segment after 190 items.

The refusals last until a segment has its vouchers, or none waits and a builder serves the relay. They can't end when the last segment is included, or each success would open another window for excess.
An appeal for excess alone doesn't count while a builder serves the relay: that is a busy relay in a halt, which owes `logged`.

**On real processes,** [a tester's proxy](../reviews/review-of-final-at-once.md) kept a relay from all places, and it was offered about 1,300 items. It accepted 112, and all were included. With `Delivers` always true it accepted all, and 1,136 expired.

**Cost.** Such a relay accepts about 1,100 items in seven minutes, or 70 after it has lost its disk. If no builder has a place for it, it may refuse for up to seven minutes after its peers have ceased to censor it.

**Still open,** by reading. These items are never `replicated`, but they are `logged`, and liars choose how long they wait.

- What passed the claim before the first appeal, which comes 6.5 ticks after a segment. Until then the relay can't tell a censor from a slow builder. A hostile builder that poses as serving opens that window again, once no segment waits.
- While hostile relays share the repayments, an allowance gets back about 1,070 items in seven minutes at the rated size, which is a little less than a claim, and nothing in an overload. So a relay that appeals at its limit can spend its allowance in a long attack.

The second case is since closed: [debts lapse](../spent-allowances.md#debts-lapse) before a relay has its claim back.

## An appeal that fits its share

**A usual relay could lose items that were well within its claim.** At full size, 400 liars can end any appeal of over 328 KiB, and an appeal has the stubs of all 250 relays for each of its rows.
So 20 s of a backlog made 547 KB, however few its items. It takes only a few hostile builders in a row to make such a backlog, and no later appeal is smaller.

**Fix.** After an appeal has failed, the next is cut to the relay's share. It goes under the proof of the relay's checkpoint, which has no other relay's stubs (`Offer.WithinShare`).
Only one that follows a failure is cut, since a large appeal clears a gateway's backlog sooner. With under about 1,000 relays a share has room for any usual appeal, and nothing changes.

**Tests,** in virtual time. `TestLiarsEndNoAppealsOfAUsualRelaysBacklog`, in the long tier, runs one shard of 4,000 relays and plays the liars by the size of each call. A builder lacked 40 items of 40 before, and lacks none now.
`TestAnAppealIsWithinItsShareOfABuildersRoom` has the sizes alone. Neither has real calls.

## What is left, and what would close it

- Items that passed the claim before the first appeal, as above.
- A segment of over about 500 usual items, such as a full bundle, which fits no share with its proof. The last step of the second test is expected to fail. With proofs of over 264 KiB no appeal fits.

| option | verdict |
| --- | --- |
| A relay accepts no more than its claim until it has vouchers | Not built. A relay that is cut off owes `logged` to 90% of the rating, and a gateway passes its claim within one round trip. |
| The builder takes an appeal's excess as live segments, on the origin's credit | Not built. Those segments are the large ones, which liars end. Liars can also empty the store that pays for a backlog, and a turn for a deferred segment lasts six ticks, while a relay is heard once in 160. |
| Shares that hold a whole claim | Not built. It would close the second case at the usual size of a proof. Liars could then have a builder hold about 90 MB more as calls, and as much again as orphans. |
| Guests wait in a line for a place | Not built. It would pass `TestLiarsCannotKeepASparePlaceFromARelayInNeed`, whose liars come one at a time. Liars that all come at once keep the relay out for the same 50 s. |
| A public rota: in each four ticks a hash gives each relay first call on one builder's spare place | Not built, and the best that is left. By arithmetic half of a relay's dials would then get a place at an honest builder, whatever liars do. It needs no new message, but replaces the secret order of tries, which every late relay uses. The lab has no liars to test it with. |

Without a place it takes a change to the protocol: **a bequest that may have part of a segment,** as an excerpt under the segment's digest, so that any appeal fits a share;
and **a field in the heir's answer that grants a weight on the origin's credit,** which the relay may then send in several calls. The items would then be as late as [any backlog](bug-15-a-backlog-is-no-flood.md).
