# One question to the builders

**The problem.** A relay had four ways to ask whether a batch has an item: a search, a sift, a glance and a fate. A search could be undated, hasty, extra or joined, and a denial tentative.
Each came with a fix, and left the one before. A builder had two lookups with the same rules for lost batches, a story had 11 flags, and accepting an item made eight kinds of call to finality.

## The design

- **A voucher says whether its items are new.** The builder's ledger knows that from memory. So after its first ticks a restarted relay asks nothing about the items that it takes, and any relay hears of a copy before it answers `replicated`.
- **A fate says which batches it speaks for:** up to which height, whether the builder has caught up, and whether it has all whose stories are owed. So a 404, and a story from before a start, go by fates.
- **Evidence is a request of its own,** to one builder. It also serves where no quorum answers.
- **A story has one doubt,** of five values. Accepting an item asks `Vet` whether it is new.

Bug [882](bugs/bug-882-a-copy-is-pending-through-a-halt.md) is left for the answer `logged`, bug [1061](bugs/bug-1061-refused-as-a-relay-turns-ready.md) is fixed, and bugs [19](bugs/bug-19-expired-of-an-included-item.md), [366](bugs/bug-366-searches-add-to-a-full-builder.md) and [842](bugs/bug-842-unconfirmed-beside-empty-builders.md) are narrower. [The protocol](../docs/protocol/finality.md#whether-an-item-is-new) has the rules.

## Choices

| choice | the other way | why |
| --- | --- | --- |
| Over a third of the vouchers clear an item, if their builders have caught up. | A quorum, as for a denial. [Sifts](sifts.md) turned the idea down for that. | The count is the one for `replicated`, which allows for builders that have left, so one of them is honest. Its word is as good as its belief that it has caught up, which outlasts a cut by up to 5 ticks. So a relay's [first segments](bugs/bug-1291-a-voucher-older-than-the-relay.md) go by a quorum's fates. |
| A voucher names the repeats in 64 groups. | One bit for the segment | A client could then hold up every item of a relay with one copy in each tick. |
| | A bit for each item | A hostile builder could add 1.5 KB to each voucher, which its courier can't check. |
| An answer that waits to hear of a copy succeeds when its time is up. | `unconfirmed` | The item is replicated either way. 64 copies in a tick still make a gateway's answers wait that long. |
| A relay asks only when enough builders name an item. | When any does | A hostile builder could have every item of the network asked about. |
| A segment is checked once, while it is fresh. | At each request for its voucher | A hostile builder could ask for millions of lookups in a tick. |
| The check runs on the builder's loop. | In a task | The voucher would wait for a core. The loop waits only while the ledger files a part of a batch. |
| In a halt, a relay asks one builder for evidence of its older pending items. | Their fates | That was built first. By arithmetic, each failed round at the rating would have used all the builders' allowance for fates for 4 s. |
| An item that a stranger asks about begins no story. | It did, up to 65,536, and then slowly | The relay's memory of final fates serves, and is bounded. It must [keep those that it has told](bugs/bug-1290-a-flushed-fate-takes-back-a-story.md). |
| The tags stay. | Take every item as `undecided` for 130 s after a start | Every new network's first answers would be `undecided`. |

## The census stays

Expired stories can end by their fates alone, and all the relay's tests passed with the census deleted, which saves 770 lines. But on the stage, 160,000 stories then end 29 s after a halt, against 2 s.
`TestTheCensusEndsTheStoriesOfAHaltFasterThanFatesCould` now fails without it.

## Measured

One run of each, before and after.

| simulated, with a third of the relays restarting | searches | one question |
| --- | --- | --- |
| 480 relays in 4 shards, 16 builders, 5,000 items/s: `unconfirmed`, and the p99 of `replicated` | none, 1,659 ms | none, 1,674 ms |
| the same: the busiest builder's loop | 0.059 core | 0.040 core |
| 500 relays, 40 builders, 1,000 fates a second: p99, and refusals | 762 ms, none | 765 ms, none |

The simulator charges nothing for a check. On a real core it took 125 ns for each item, in a ledger of 100,000 items. No run was at full size.

## Costs

- A voucher is no longer unless its check differs from the one before, and a liar can add 21 bytes. A builder that agrees with the first on every fate now costs one byte, where it cost one for each item.
- A relay's own questions share the line and the allowance for fates with its clients'. They have their own turn in each inquiry, and builders serve the smallest inquiries first. [A review](reviews/review-of-one-question.md) measured a flood, which is [bug 1330](bugs/bug-1330-own-questions-wait-in-a-flood.md).
- A fate looks through all of a builder's index, and a search passed over older batches. So a builder that is making its index again tells a restarted relay nothing until that is done.
- A wiped relay learns each story when it is asked for it. A search brought back the relay's other items of the same batch.

## Wrong guesses

- A relay took no fate until hashes led from its checkpoint to its tip. Searches had no such rule, and after a loss the notice between may be gone, so a restarted relay said 503 of every story. The rule now holds only for the fates that it tells clients.
- The vouchers for a segment seemed always to be newer than its items' submission. But a peer can bring back an earlier life's segment with its old vouchers: `TestTheVouchersOfAnEarlierLifeClearNoItem`.
- A byte more in each voucher seemed free. But a builder's loop pays for bytes, and in simulated `a-slow-prover-among-many-builders` that was enough to show the first row of [bug 535](bugs/bug-535-a-logged-item-is-overtaken.md) with seed 1, as seed 2 already did. That scenario is at the edge of its mark.
- The ledger's lock seemed brief. But a batch of 384,000 items held it for 49 to 135 ms, on busy cores, and the loop would have waited that long. The ledger now files a batch in parts, and the longest wait was 2 to 5 ms.
- An own question was put once, whatever came back. With no search beside it, one empty answer then cost a client its `replicated`.
