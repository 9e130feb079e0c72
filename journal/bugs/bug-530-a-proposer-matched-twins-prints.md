# Bug 530: a proposer could match the prints of a twin's two segments (closed)

**Found** by reading, while we listed what rests on a short hash for [bug 469](bug-469-a-tag-matched-across-two.md).

**Cause.** A notice named each segment by a print of 32 bits, salted with the batch's root. We had reasoned that only a hostile relay has two segments of one name. But the fault model lets any relay run twice.
A hostile proposer can vary the root, and about 2^32 tries give both segments one print. Every node then dropped the segment that was left out, and its relay called the items `included`, as final.

| option | verdict |
| --- | --- |
| The relay also looks for each item's tag | No new format, but a repeat has no tag, and any client can put repeats in the twin's segment. |
| The same, and it has builders search for each repeat | Any client could cause searches, and other nodes would still drop the segment. |
| A salt that the proposer can't vary, such as the parent's hash | Clients know that before they shape both segments, and then need only 2^16 tries. |
| Voters refuse a block whose print fits a rival that they hold | One honest builder may be all that holds the rival. |
| **A check of 6 more bytes for each segment** | Chosen. With the print it makes 80 bits. |

Six bytes are what a notice's greatest size, which no genesis can change, has left for a segment in a row of its own.

**Cost,** by arithmetic: at most 96 KB more in a block of 2 s with 4,000 relays, whose settlement had 384 KB. That is 3 KB/s at a relay in one of 16 shards, and 48 KB/s in one mesh. A node also makes one hash for each segment that it drops.

**Old notices** still decode, since a new part begins with two bytes that no old part could. Voters derive only the new form, so no proposer can choose the old.
A block on which builders were locked at the upgrade fails to derive, and they then take its batch from a disk, as for any block that a quorum has endorsed.

**Tests.** `TestASegmentWithItsTwinsPrintIsNotSettled` failed without the fix. It writes the matching print in, and makes no 2^32 tries. The saved networks have old notices.
