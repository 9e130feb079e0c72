# How a relay knows that its builder passed its items on

Vouchers have since got [digests, a schedule and a second route](voucher-routes.md), and [post-quantum secrets](secrets.md).

**Problem.** With [exports](exports.md) a relay has one builder, and a third of the builders may be hostile. Its receipt says nothing if it lies. Usually the mesh carries the item anyway.
But a relay whose peers censor it too has no way out, and can't tell: in `3-every-link-censors` its items were never covered. A builder could also throttle its feeds just by sending no receipts (4.9% of all items refused).

| who tells the relay | for | against |
| --- | --- | --- |
| blocks that pass over its segments | can't be faked | It takes two blocks, and promise 3 allows 10 ticks. One empty block by a hostile proposer would move all 4,000 relays at once. |
| its peers, passing on what their builders say | no new cryptography; built first | A peer's word is false if it or its builder is hostile: 37%. By that sum, 13% of well-served relays leave and 34% of victims stay. Five peers can walk a relay to a hostile builder. |
| a second builder, dialled now and then | simple | 28 honest builders have 3,584 places for 4,000 relays, and a third of second opinions are hostile too. |
| signed receipts from over a third of the builders | sound, and anyone can check them | 14 ML-DSA signatures are 34 to 46 KB, for each segment. |
| **tags from over a third of the builders, through its own** | as sound; about 100 bytes | A secret for each (relay, builder) pair. Four bytes can be guessed, one time in four billion. |

We chose the last. The [dial keys](dials.md) already gave every pair a secret. The relay's own builder can only hold vouchers back, and that is what gets it left.
Peers still have a say in one thing, where a lie is cheap: if they have a segment and the builder's receipt is late, the relay keeps accepting, and dials a second builder without dropping the first.

## What attacks then found

| attack | why it worked | cure |
| --- | --- | --- |
| show the cell to the accomplices and one honest builder (6.14 ticks) | That is enough vouchers. The others had to ask, and liars who answered "gone" counted as having delivered. | Only a cell counts. |
| hang up and dial again every 3 ticks (702 pairs never covered) | The relay judged the link, which was always too young. | It judges the identity. |
| two builders sure of a false time (16% refused) | They outvoted the relay's confirmed clock. | A builder that denies a clock which another confirms is left. |
| dial the victim until its honest builder is pushed out (9.8 ticks) | Places went by rank. | A builder that wasn't dialled takes no place from one that serves. |
| three censors in a row in its lane (16.6 ticks) | It tried them one at a time, in an order that genesis makes public. | It tries two at once, from a secret place: 9.5 ticks. **Not enough.** |

## Still failing

These are in [scenarios/open](../scenarios/open), and the first two need the relay's builder and all its peers to be hostile.

- A relay that was idle learns nothing until its first segment goes unvouched, at 4.4 ticks, and that segment arrives at 7.0. Sending a first segment to two builders would shorten the odds, and not close them.
- With a third of the builders hostile, any two may both be. Certainty takes links to over a third of them, and a relay may have 2.
- Terms are not vouched for. Lying builders once had 7% of items refused, which is [mended but for a busy shard](asking.md#hostile-builders).
