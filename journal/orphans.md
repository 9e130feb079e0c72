# Builders propose what the mesh will not carry

**The problem.** A removed or twinned relay's items waited for [an heir](heirs.md) to put them in a new segment. That took up to 10 ticks to begin, and ran at about 60 items a second in each shard.
With 345 void items that lived 17 s, 71 expired waiting, in virtual time ([bug 38](bugs/bug-38-removed-while-cut-off.md), [bug 39](bugs/bug-39-two-processes-one-key.md)).
The missing invariant: whoever vouched for an item gets it included, whatever becomes of its relay, that relay's key, or a twin.

| option | verdict |
| --- | --- |
| More heirs, and no credit for salvage | Not built. The items still need a new segment and a second delivery, and a hostile heir still costs a turn. An item with two blocks left to live is lost. |
| Builders make segments of their own | Not built. It needs a column and a title for builders, so it changes the relation and every verifier. |
| A key's term ends only when its block is witnessed | Not built. It mends a removal that is decided late, but not a twin, nor a relay that is cut off. |
| **A batch may take any proven segment** | Kept. The ledger already includes each item once, and `verify` never asked the roster, so batch files don't change. |

With it the next block has all 345 items, also in an overload (`TestTheNextBlockHasAllThatARemovedRelayAccepted`, `TestVoidSegmentsAreProposedInAnOverload`).
Relays as heirs went, with their turns, their share of credit and their field in the checkpoint. A relay still salvages its own segments, since one that is ahead of a clock that was set back needs a new name.

## What else had to change

**A void segment must take no name.** A notice drops a segment by its name and a 32-bit print. The first plan kept that. But a hostile proposer with a replaced key could then block every name of the seat's next key.
With 2³² hashes it could even match the print of an honest segment, which every node would drop as included. So a void segment has the print 0, and 16 bytes of its digest. No older notice has a print of 0, so those decode as before.

**The cap on equivocators was a second way to lose items.** A block took 2,048 items of origins that had made rivals, since voters may lack them. Twins are such origins until their seat changes hands, so above 1,000 items a second their backlog only grew.
Now the cap counts only segments that no quorum has said it holds. The answers to a builder's lists tell it that.

**A giver lists before it sends.** Nearly all builders have the same void segments, and a removed builder's pool is nearly all at the others too. By calculation, sending it unasked would take 2.4 GB at full size.

**Secondhand orphans are only listed.** If a builder passed on what another had given it, one hostile builder could fill every honest builder's bequests.

## What an attacker gains

| who | gains | bound |
| --- | --- | --- |
| a thief with a removed key | valid items in blocks, with no application asked. Before, an heir's application was asked, and the thief could take half of any relay's rate | what one relay can accept in 120 s, once for each start of a builder; then a relay's equal share of the rating; nothing after a trusting period |
| a hostile proposer with a removed key | the same in its own blocks | a trusting period. It could already, with any hostile relay |
| a hostile builder | a hostile relay's items in honest blocks, past that relay's credit | 2,048 a block, or 16,384 if it gives them to a quorum; 128 MiB at each builder |
| relays that sign rivals | builders pass their versions to each other | 4 MB/s, and a call to each other builder in 2 s |

[The network can't tell that thief from a relay that was cut off](bugs/bug-38-removed-while-cut-off.md), so the first row can only be bounded. At first it had no end.

| way to end it | verdict |
| --- | --- |
| A relay stops accepting after some minutes with no block | Not built. Each side of a cut owes 90% of the rating however long that lasts. And after a long outage the chain waits for an item, which no relay would accept. |
| The inheriting builder asks its application | Not built. The application may now decline an item that it let in at the relay, so a `logged` item would be lost, with the rest of its segment. A builder's application need not check items at all. |
| Nothing that expires over 130 s after the key's first bequest | Not built. A removed relay's twin that hears later would lose its items, and a builder would need a new record on its disk. |
| **Nothing beyond a trusting period after the removal** | Kept. Relays already stop accepting then, so it refuses and loses nothing. Voters enforce it. The default period is 14 days, and genesis can set a shorter one. |

In the simulator, once each, `private-blocks` kept its p99 of 2.05 ticks, and a builder took 0.060 core where it had taken 0.027. `membership` did not change.

**Since then,** the trusting period has given way to [a far shorter bound](removed-keys.md), and [bug 305](bugs/bug-305-orphans-travel-slowly.md) is fixed. What was left, [bug 405](bugs/bug-405-many-orphans-are-late.md), could still lose an item. [Allowances](allowances.md) mend that, and have builders pass on some secondhand orphans after all.
