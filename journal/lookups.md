# Finding and following an item

The tables that were chosen here have since given way to [one index](one-index.md).

**The problem.** A builder could say nothing of an item once it was included. By default it keeps 1,000 batches, which at rated load is 200 million items,
and it has 2 cores and 2 GB for everything.

| option | | |
| --- | --- | --- |
| a map in memory | 5 GB at 8 bytes a key, three keys an item | arithmetic |
| a Bloom filter for each batch, and then read the batch | 750 MB, and 60 MB read for each hit | arithmetic |
| an LSM tree, such as Pebble | 60,000 random keys a second to compact, and as many to delete | not tried |
| **a hash table on disk for each batch** | no memory, 7 MB a batch, pruned by deleting a file | chosen |

`BenchmarkRatedBatch`, on a shared machine with the files in the page cache: a table for 200,000 items takes 278 ms to build, which is 3% of a core at 10 s blocks,
and allocates 219 MB that is garbage at once. An item in the newest batch is found in 17 µs. An unknown ID takes 6.3 ms, since it is looked for in all 1,000 tables
(999 of them small). A cold disk will be much slower at that. The tables are made from the stored files, on a goroutine of their own, and the protocol's loop knows nothing of them.

A lookup reads a bucket and a body, so the checksum that covers a whole file is no help. Each bucket has its own, and each entry has one of its item's ID. Without
those, a flipped bit would have read as "not included".

Our first plan was to look in the batches only if the pool lacked the item. But an item that was sent to two relays can be included while its second copy is
pending, and the builder's final answer would have gone back to `covered`. So inclusion is always looked for, and for a pending item only in batches within the horizon of its expiry.

Searches first shared the API's two turns for costly reads. But a page of a batch's JSON decodes the whole batch, so anybody could have kept both of a builder's
cores busy. They now have one turn of their own, and each rests for three times as long as it worked.

**Following.** The relay could emit an effect at each change to a story, which is work for every item, followed or not. Instead each follower
looks at its story twice a tick, and there are at most 512. The price is up to 250 ms, on a wait of seconds. Builders don't offer this: they have `/v1/stream`.

A wait that is cut short answers 200 with the story so far. An error would tell the client that an accepted item had failed.
