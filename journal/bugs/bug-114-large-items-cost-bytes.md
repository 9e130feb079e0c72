# Bug 114: the largest items take a relay over its bounds on bytes (open)

**Found by** whoever fixed bug 86, as its cost.

This is what the fix of [bug 86](bug-86-refused-within-the-rating.md) costs. It loses nothing. An item of 512 bytes used to count for 1.55 at the gate, and so was refused within the rating. Now it counts for one.

**How it shows.** `TestTheLargestItemsKeepARelaysBoundsOnBytes` adds eight proofs a tick to the bodies that one relay's ledger carries, in one mesh of 4,000. No network was run with such items at that size.

| all items have 512 bytes | MB/s in | bound |
| --- | --- | --- |
| the rated load | 12.3 | 8.9, for a mean of 300 bytes |
| a hostile tenth send all that they have credit for, in an idle network | 13.8 | 13 |

The test fails outright over 12.4 and 14. Shards were not measured. By reading, no bound on memory has changed: a builder's room is still weighed by bytes, and a relay's pool was always counted in items.

**Why the first can't be mended.** 20,000 bodies of 512 bytes are 10.2 MB, and each relay of one mesh must have them all. Either they are refused within the rating, or the bound is passed.

**Left to try.** For the second, an overload of large items could aim at 100% of the rating and not 110%, with less slack for them.
