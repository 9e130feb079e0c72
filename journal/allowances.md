# Each origin has room for its orphans

**The problem** was [bug 405](bugs/bug-405-many-orphans-are-late.md). A twin's item is `replicated` on the word of 13 hostile builders and one honest one.
That builder sent each other builder 300 items a second, and a proposer took secondhand orphans only within a ration. Hostile rivals could fill both for longer than any item lives.

A builder vouches before it knows that a segment has a rival, so it can't refuse the first ones. The missing invariant: **what a builder vouches for at once fits in room that no other origin can use.**

| option | verdict |
| --- | --- |
| A quorum of vouchers for every `replicated` | Not built. It slows every answer, and a relay that reaches only half of the builders owes that answer too. Thirteen honest proposers could still lack the segment. |
| Vouch for no known equivocator | Not enough. A burst comes before its relays are known. |
| Bequeath to the next proposers first | Not built. Every voter then fetches from the proposer, so the same bytes leave one builder, within a round. |
| Fair shares of the old pace and ration | They were there. One of 400 origins gets 30 items in a block, so a bundle never fitted beside hostile builders' endless bequests. |
| A higher pace for what a giver says it has vouched for | Not built. Thirteen hostile givers would say so of everything, and fresh relays in turn would empty any store that an honest giver saved up. |
| **An allowance for each origin, kept by each heir** | Kept. However many builders and versions hostile relays use, they have only their own allowances. |

## How it works

- An origin's allowance is 2.4 bundles of usual items, and 48 to 96 ticks of its recent load, by the block interval. Four ticks of the rating are common to all.
- A relay claims at most half of that for segments that lack some builder's voucher. It signs the rest as *excess*, which can draw only on the common part.
- A list has each segment's weight, and the heir says what it has room for. That goes first, outside the pace, and a backlog of it at 20 MiB a tick.
- An heir never forgets a reserved orphan, and passes it on. Each giver draws lots for each bequest, so the heirs get different parts and one uplink is no limit.
- A reserved orphan that a quorum holds has all the room that live segments leave in a block.
- A builder vouches at once only for a claimed segment, of an origin that has drawn next to nothing. Otherwise it first asks the others whether they keep the segment.
  For a known equivocator a quorum must, and its clients may hear `unconfirmed`. For any other origin, all that it hears must, but for 13 of 40.
- A twentieth of the rating goes back into the allowances, in equal parts, while blocks are within 115% of the rating.

## What it gained

In virtual time, once each: 4,000 seats, 27 honest builders of 40, and a block in 8 ticks. One builder has the twins' segments, and never proposes. It also has a rival from each of 400 hostile relays, which have another at a second builder.
Hostile builders bequeath further rivals in each tick. Messages take no time here, and a builder's busiest tick had 65 MB, which is a whole tick of 1 Gbit/s. The allowance was then 576 KB, and is now 789.

| twins | each rival | blocks after the one with the other twin's segment |
| --- | --- | --- |
| one, with 3 items in each of 8 ticks | 999 items | 1 |
| 400 such | 60 items | 2 |
| one, with a bundle | 999 items | 3 |
| the same | 999 items, which no block can take | 1 |
| the same | 5 items, in every tick | 2 |
| a gateway, with 2,000 items in each of 8 ticks | 999 items | 3 |
| the same | none | 1 |

Alone, the rule on vouchers passes `TestABurstOfRivalsOutlastsNothingThatWasVouchedFor`, whose four builders have ten times the pace. With 40 builders and only 25 hostile relays it left a bundle out of 14 blocks, which with reserved room is in the second.
Calling again at once whenever a backlog outweighs a proof, and not only after a full bequest, took the last row from 3 blocks to 2, among 1,000 seats.

## What it costs

A healthy builder adds one number for each segment, and goes through 4,000 in a tick. Nothing waits for that. An excess segment waits for a round trip between builders.

An attacker gains one burst. An idle hostile tenth can have every builder take, pass on and hold 316 MB, and then 330 KB a second. If its load is the whole rating, the burst is 160 to 320 MB more.
That memory is outside the builder's room ([bug 366](bugs/bug-366-searches-add-to-a-full-builder.md)). A hostile heir that claims room for everything is sent 0.5 MB/s, where it was sent 0.1.
A busy relay that goes on running twice gets `unconfirmed` sooner than before.

## Refusing what passes the allowance

At first builders still vouched at once for more than the allowance held. Two attacks then kept a `replicated` item out: a twin whose load leaps,
and hostile clients who send the twin further bundles, which a hostile builder bequeaths first.

| option | verdict |
| --- | --- |
| The builder counts an origin's live weight, and beyond the allowance waits for a quorum | Built. In `busy-side-of-a-cut`, simulated, 47% of the requests outside repair ended `unconfirmed`. The bound is 0.1% wherever over a third of the builders are in reach. |
| The same, waiting only for the builders that it hears, but for the hostile number | Built: 0% there, and it stopped the leap. But no builder sees what a hostile one holds back, so the bundles kept an item out of 26 blocks. |
| An origin's older segment displaces a younger one | Not built. A hostile relay would send its rows in falling order, and hostile clients can come first too. |
| The relay refuses items beyond its allowance | Not built. A relay that is cut off owes `logged` to 90% of the rating. |
| **The relay signs them as excess, and builders wait as in the second row** | Kept. Only the relay knows all that it has signed. In that cut, none ended `unconfirmed` outside repair and 0.4% in all, and the p99 of `replicated` went from 685 to 1,250 ms. |

In virtual time, a leaping twin had 14 segments vouched for, of which 5 were in none of 7 blocks. It now has 3, all in the next block. The bundles delay nothing.
Healthy `bundles` and `gateway` have the same figures as before. With a claim of half a bundle, the p99 in `bundles` was 1,558 ms in place of 840, so each process now has a whole one.
At 100,000 items a second on 640 simulated relays, 49 segments were excess in the first 10 s of load, nearly all at gateways, and 2 in the next 5 s.
There, with two seeds, 1.12% and 0.56% ended `unconfirmed`, against 0.32% and 0.47% without the rule. The p99 wait was 3.64 and 2.64 ticks, against 2.85 and 2.78. The first seed's gap is not traced.

Since then the second row's wait has proven too weak, since hostile builders alone could end it, and builders wait for a quorum: see [bug 700](bugs/bug-700-a-busy-relay-needs-a-quorum.md).

## What no design can mend

A relay that reaches 14 honest builders is owed `replicated`, for 90% of the rating. No builder can tell those from itself and 13 hostile ones.
So if cuts part all 27 honest builders, twins beside them can be owed 24 times what the chain includes, and a hostile builder and relay can claim the same at no cost.
The first row above is what refusing that costs. It is left in [bug 520](bugs/bug-520-large-orphans-are-late.md).

## Wrong guesses

- That reservations could share the old 128 MiB. Rivals that link to nothing stay until they expire, so any room smaller than a hostile tenth's allowances can be filled.
- That a tenth of the rating could always go back. In an overload blocks then had 132% of the rating, and 127% with a twentieth. The ration had to have a say, as of the block's date.
- That every builder knows a twin for an equivocator once its orphans have gone round. Only the holder did, so each of 27 builders in turn would have vouched at once, on one allowance.
- That a builder could ask as often as it liked. An heir took two lists in a tick and hung up on the third, which left 3.5% `unconfirmed` in that cut.
- That an heir which is ahead of a giver's pace should refuse its lists. Honest givers that race each other would then learn nothing of who holds what. It now answers, and says that it is busy.
