# What a removed key may do

**The problem.** With [orphans](orphans.md), a batch could have any segment of a removed key for a trusting period, 14 days by default, and no application was asked. That was weaker than promise 46.
But two kinds of item must still be included. Builders vouch for a relay while its removal is locked in a halt. And a relay that is cut off logs items until it hears.

| option | verdict |
| --- | --- |
| No void segment in any batch, and [heirs](heirs.md) for all | It was so before. Vouched items with a short life expired: 71 of 345. |
| Void segments until 130 s after the removal, when a relay stops trusting a third of the builders | A thief has those 130 s after every removal. |
| Void segments only until the next block, and nothing for later items | The first plan. `removed-while-cut-off` would lose every item that was logged behind the cut. |
| An empty amendment that records when the builders had heard | Not built. It costs each node 90 KB, and voters have the next block's date anyway. |
| **Void segments only until the next block, and later items go to another relay as a bundle** | Kept. |

**Why the next block.** A quorum voted for it within 2 ticks of its date, and had applied the removal by then. Any third of the builders has a member of that quorum. So no later segment has a third's honest vouchers.
With the default interval of 4 ticks that is before the term ends, and voters refuse every void segment.

**Why a bundle.** Heirs had turns, a share of credit and a field in the checkpoint. A bundle's part may already be some items of a proven segment, so the holder can make a client's proof. The relay that gets it needs no new rule.

## What can't be taken away

In each case two runs look the same to the rest of the network, and in one of them the items are owed.

| a thief can | since | until |
| --- | --- | --- |
| date a segment within the key's term | a relay that logged those items behind a cut, before its removal, sends the same | the items expire, 121 s after the term at most |
| with a hostile builder, use the ticks of a halt that followed the removal's date | that builder may be the only honest one of those that vouched, or the only one with its disk | 121 s after the halt's last such tick |

**Is that a wrong result?** No. Promise 46 is broken by an item that a key brings in once it is removed. In the first case the bytes are those that the key could have signed in its term, and held back.
In the second, a quorum has yet to act on the removal. Either way the item has its sender's valid proof, is included once, and every answer about it is true. To refuse either case would lose `logged` or `replicated` items of an honest relay, which promise 46 also forbids.

**What is given up.** A removed relay that is cut off with an honest builder can say `replicated` for up to 130 s, if hostile builders vouch too. That builder then submits the items to a relay, which may decline them or have no room.
To include them unasked would let any hostile builder do the same for a thief.
