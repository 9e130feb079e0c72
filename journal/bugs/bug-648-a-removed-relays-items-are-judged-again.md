# Bug 648: other relays may refuse what a removed relay had accepted (fixed for a key that is not stolen)

**Found by** a reading of the promises against the first requirements, by which no accepted item is ever dropped or checked again.

**How it shows.** On real processes, a relay is removed in a cut, and logs items after its term has ended. When the cut heals it submits them to other relays, whose applications decline them. They are in no batch.
An overload that lasts, or a fee market's price, can keep such items out likewise. No answer is false: the relay says `removed`.

**What was fixed.** The attempt found that such items also expired when no relay objected to them. That was [bug 712](bug-712-a-removed-relays-backlog-expires.md).

**Why the rest stays.** Take two runs. In one, a thief has the removed key, and signs a segment of items that every application declines. In the other, the honest relay is cut off, and its own application passed those items.
The rest of the network gets the same bytes in both. It must keep the first out, and owes the second a place. So only the relay could act, by refusing, or the removal could say which run this is:

| way | what it breaks |
| --- | --- |
| A relay accepts only while it is sure of its seat. | A key is refused 12 ticks after its removal. So every relay would refuse everything from 6 s into any cut or halt, though each side of a partition must accept. |
| Relays leave through an exit queue, as builders do. | A stolen key stays for 250 s. And relays still have to refuse in a longer cut or halt. |
| Relays take a former key's items unasked. | The stolen key is back, as it was [before](../removed-keys.md). |
| The builders' request says whether the key is stolen, and any other key keeps its rights for a time. | Built since: see the end. It needs a new kind of request and a new rule for voters. It still fails the honest process of a stolen key, and any cut that outlasts that time. |

**Expected failures:** `TestWhatARemovedRelayAcceptedIsNotJudgedAgain`, and `conformance/run removed-and-declined`.

## The verdict of an independent test

The two runs are sound. No evidence from the relay tells them apart, since a thief has whatever the relay had, and items that are made in the cut can have nobody else's mark.
So no design has all three of these: a relay accepts in a cut of any length, a removed key is out at once, and no accepted item is judged again.

**That shows a choice, and not that no fix is possible.** The bug must stay open, and is no limit of the fault model.

- Only the last of the three is among the first requirements. The table's first and third ways each end the loss, at the price of one of the project's own promises. The first would have every relay refuse in every long halt, for the sake of a rare removal, so it is reasonable not to take it.
- The fourth way keeps all three for a key that is not stolen, which is the ordinary case: a relay that is removed because it seems dead. Its time could be the whole trusting period. Nothing but the work stands against it.
- The argument is about applications. It does not show that an overload must keep out items that an application would pass. They could go first, within the seat's old allowance, at the price of giving a thief that much room.
- The page leaves out that [a `replicated` item can be lost so too](../removed-keys.md#what-cant-be-taken-away), if hostile builders vouch beside an honest one behind the cut. There the relay has another way: it could wait for a quorum's vouchers. That would cost `replicated` in every halt.

This is from reading. Only the first case was played again, and 6 of 6 items were in no batch.


## The fix: a key can be retired

The missing invariant: **a key loses its items' rights only if somebody has said that it may be stolen.** No node can tell, so the builders' request does.

`roster retire` ends a relay's term as `remove` does, and its key gets no link. But its void segments don't lapse for as long as the relay can have accepted items: a trusting period, and an item's life.
The relay bequeaths them to the builders, so no application, credit or price has a say. A builder that vouched for them behind a cut proposes them too, which ends the last case of the verdict for such a key.

A stolen key gains nothing. Only a quorum can retire a key, a removed key can't be retired afterwards, and `roster revoke` shuts a retired key out.

**Tests.** `TestWhatARetiredRelayAcceptedIsNotJudgedAgain`, the four in `roster/retire_test.go`, and on real processes `conformance/run retired-and-declined` and `retired-and-revoked`.

**Cost.** A change has a new field, so this is data format 7 and protocol 8. Older amendments read as before.
Whoever has a retired key can get valid items included unasked until it is revoked: at each builder, as many as one relay can accept in 120 s.
The relay still resubmits, since it would not hear of being revoked, so its items can travel twice.

**Weighed, and not built.** `remove` could retire unless told otherwise. But it is the documented answer to a theft, and every script for that would then let the thief back in.

**Still open** is the case of the two runs: the honest process of a key that is shut out. `removed-and-declined` now declines only half of the items, and its mark excuses one miss, in place of all of promise 11.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The two runs stand for a key that is shut out. Retiring ends the loss only for a relay that runs, and reaches a builder itself, within its items' lives. If it reaches only relays, they still judge its items.
On real processes the fix held, but it caused bugs [886](bug-886-a-retired-key-meets-the-next-keys-links.md), [887](bug-887-a-retired-key-strains-the-next.md) and [888](bug-888-a-revocation-undoes-a-move.md).

## An attempt: refuse while the seat is in doubt

The table's first way was built: a relay refused every item once its newest block was older than an interval and 12 ticks.

| in virtual time, once each | result |
| --- | --- |
| `busy-side-of-a-cut` | 14,156 of 25,027 items refused |
| the relay's own tests | 27 fail, among them those of order, seats and `replicated` in a halt |
| `TestTheFirstItemStartsTheChainAfterALongOutage` | Fails. After an outage the chain waits for an item to bear its time out, and the relays now wait for a block. |

**It was not kept.** It adds that halt to every long outage, and still leaves the loss open: the unheard block may come early, and end the term up to an interval before the relay stops. To stop at 12 ticks would refuse items between any two blocks that are over 6 s apart.

## An attempt: sign the items again, under a date within the term

A thief can already [date a segment within its term](../removed-keys.md#what-cant-be-taken-away), unjudged, if the items expire within 121 s of the term's end. So for those items the two runs need not end differently.
The honest relay could sign them again under such a date, and need refuse only items that expire over 127 s after its newest block. No builder's rule would change.

[The patch](../results/bug-648-redate.patch) has both halves. Once it hears of its removal, the relay proves each void segment's items again under an unused tick of its term, and bequeaths that segment.

| one run each | unchanged | with the patch |
| --- | --- | --- |
| in virtual time: a declined item with a life of 110 s, which is the bug's test with that life | expires | **is carried** |
| in virtual time: `TestAFormerKeyGetsNothingCarriedThatIsDeclined` | passes | **fails** |
| simulated `busy-side-of-a-cut`, with its lives of 80 to 100 s: refused of 25,027 | 0 | 1,164 |
| the same with lives of 110 s | 0 | **9,721** |
| the same, evenly at three times a rating of 400: accepted | 37,159 | 20,896, and **under 90% of the rating** 54 times |

**It was not kept,** for two reasons, of which either would do.

- An item that lives for 110 s is refused from 17 s after the newest block, in every cut and every halt. The side of a cut then accepts nothing.
- Without that refusal each side would keep its 90%, and items from the first seconds of a cut would still be saved. But the stock program then does for a thief what now takes a changed one.
  The thief's test and the bug's test play the same run, and ask for opposite ends.

The patch is unfinished in ways that would not change this. A relay that has used every late tick of its term has no name left, and would have to sign a rival. A relay that has heard of no block at all refuses nothing, so the bug's own test, whose item lives for 120 s, still shows the bug.
Two more of the relay's tests of removals fail: `TestARemovalHasNoClientRefusedWithinTheRating` and `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`. It was not run on real processes.
