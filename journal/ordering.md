# A block's order, and a builder's own software

## The problem

A reviewer tried the relay as a block builder would, and could not build a block. The proposer took segments by itself, the items came in the order of their relays, and what an owner sealed was never proposed.
Nor could an application refuse an item, so any new key could use up the rating for nothing.

Two things could not give. No honest item is given up, so the software may not choose what goes in. And a block of 200,000 items may not cost builders more than it did.

## Where the order lives

| option | bytes of a rated block | each voter's work | |
| --- | --- | --- | --- |
| list every item's place | 450 KB or more, beside 371 KB of notice | check a permutation | The default would pay too. |
| hash the IDs in their final order | none | a sort: 134 to 248 ms | Evidence of inclusion would show an item's place, which nobody has asked for. |
| **the head binds a top and a rule, and readers sort** | none by default; else 32 for each named item | none by default; 4.4 ms at worst for the longest top | |

We expected the sort to take about 30 ms, and nearly chose the second. It is two sorts and a map of senders, and would have added a quarter or more to a builder's work on each block. Only those who execute need the sequence.

The default takes no bytes in the head, the block or the file, so no older batch, test vector or simulated run has changed. The price is that `Batch.Items` is not the order; `Batch.Ordered` is.

"By fee, in the order of nonces" is usually a heap of each sender's next item. We give each item the least fee among its sender's so far, and sort once by that. A property test shows the two to agree when no fees are equal, and this one is two sentences to specify.

The top has IDs, not places. Places would be a tenth of the size, but an ID means the same to every reader. 8,192 fit the room that a block already had.

## When the software is asked

It could be asked while the builder drafts, at no cost in time. It would then be shown items that the draft leaves out, as repeats or expired, and could not rely on its own simulation. So it is asked afterwards, about exactly the block.

A block's time is fixed by its proof before that, and the next block is timed from it. So a wait doesn't add up from block to block; it only spends the second of age that voters allow. The software gets a quarter of that.
With it stalled, killed and wrong in turn, the longest interval of 750 ms in four runs was 757 ms, and no builder lost a turn.

Bodies go raw over a Unix socket. For 200,000, a Go program had read them and answered in 70 to 80 ms. The Python example took 506 to 648 ms, which is about all that it would be given. JSON would be twice the bytes, and we didn't try it.

## When an item is checked

| option | |
| --- | --- |
| before the upload | A stranger could occupy the checker for 107 bytes a call. |
| after the proof's check | The checker would see only true senders. But the relay's machine would need another waiting state, which the simulator would have to play, and relays with no checker would carry. |
| **after the upload, before the machine** | A call costs its client 128 KB, and a relay with no checker one comparison. A declined item uses no credit. |

A checker that sees forged senders must not reserve their money. It couldn't anyway, since the relay may refuse the item afterwards. Its 16 turns are shared by network, as the proofs' checks are.

An item that the relay has ever accepted skips the checker. Otherwise a wallet that sent it again, after it had spent the balance, would be told "declined" of an item that is in the chain.

## What it costs

At 6a392d8, and with this change on top; alternately, on four cores of a busy machine. Medians, with the worst in brackets.

| | runs of each | before | after |
| --- | --- | --- | --- |
| `BenchmarkRatedBlock`: make, draft, encode, open twice and apply, ms | 8 | 592 (630) | 599 (690) |
| its notice, bytes | | 371,290 | 371,290 |
| `bench --builder --shards 16 --fan-in 4 --for 15s`: seal 200,000, ms | 7 | 975 (1,402) | 1,030 (1,159) |
| its cores | 7 | 1.33 (1.40) | 1.34 (1.35) |

The differences are within the noise. That bench has no chain, so only the first two rows are a voter's work. No run had an orderer on a full-size network.
