# One index for all batches

**The problem.** With [a table for each batch](lookups.md), a lookup opened two files for every batch. Through HTTP, a builder answered 231 lookups a second at height 20, and 9 at height 900.
The aim was 20,000 a second on a core at any height, on a library, at a cost that a builder of two cores can bear.

## The race

`experiments/lookups` indexes batches, waits for the work in the background after each, and counts the process's CPU time. Senders follow Zipf's law, and each recipient is new.
It then asks for 64 random IDs at a time, which flatters the tables. The machine was shared, and the files were in the page cache. Each row is one run, unless it gives a range of costs.

120 batches of 200,000 items, of which 80 are kept. That is 20,000 items a second for 800 s:

| design | hits a second | misses | CPU for an item | at 20,000 a second | bytes written for an item | allocated | heap, with one batch |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a table for each batch | 23,000, falling to 7,400 | 16,000, falling to 3,800 | 0.26 µs | 0.005 core | 36 | 55 | 43 MB |
| Pebble, a key for each item and field | 68,000 or more | 61,000 or more | 14.1 µs | 0.28 core | 451 | 314 | 26 MB without the batch |
| **Pebble, a key for each bucket** | 30,000 to 40,000 | 50,000 to 66,000 | 1.9 to 2.2 µs | 0.04 core | 297 | 217 | 61 MB |

The second design pruned nothing, and read no hit from its batch, so it would cost more yet. Pebble's cache, 32 MB in the third, is outside Go's heap where there is cgo.
bbolt and Badger were not tried. A B-tree rewrites a page of 4 KB for each random key, and Badger compacts keys as Pebble does.

**The index is eight times dearer to keep than the tables,** in CPU and in bytes. At the rated load it writes 6 MB/s, as much as the batches themselves. That is the price of lookups that don't slow down.

| other shapes | hits a second | misses | CPU for an item |
| --- | --- | --- | --- |
| 1,000 batches of 1,000 items, tables | 1,200 | 850 | |
| the same, buckets | 33,000 or more | 56,000 or more | |
| 80 million items, as at 100,000 a second, buckets | **17,000** to 31,000 | 24,000 to 49,000 | 1.6 µs: 0.16 core, and 31 MB/s |

So hits miss the aim by a sixth at the largest size. There are 65,536 buckets of IDs, and a lookup reads one whole: 15 KB with 80 million items. An archive of billions would be slower in proportion.
Two runs at idle priority, on a machine with a load of 120, each had one reading of 4,500 to 7,200 hits. A compaction had probably not ended, but we did not show that.

## What each choice gained

- **Buckets.** Pebble's merge operator joins a bucket's entries, and drops those of pruned batches as it goes. So no item is ever deleted by key.
- **Compacting later.** With `L0CompactionThreshold` at 4, 12 and 20, an item cost 400, 300 and 263 bytes, and about the same CPU. At 20, hits fell to 19,000 just before a compaction, so it is 12. A larger base level gained nothing.
- **Writing 128 KB at a time.** Pebble's writes of 4 KB were a sixth of the profile. The gain was lost in the noise between runs.
- **The API was slower than the index.** A 404 read and checked two notices, to say what it had searched: 470 to 590 a second. Reading their heads gave 4,800 to 8,300. The rate still falls by two fifths over a builder's first minutes, and is level from height 900 to 1,400.

## Keeping it right

Entries name a serial number and not a height, so those of a replaced batch mean nothing. A batch and its mark are one write, and there is no log: after a crash, batches with no mark are indexed again.
Our first plan dropped entries as soon as a batch was pruned. A crash could then have brought back the mark without the entries, and a batch that was fetched again would have seemed empty. So entries go only once the mark's deletion is on the disk.

Pebble ends the process if it can't write its manifest, and a builder must outlive a full disk. So the index gives it a file system that tries each write until it succeeds.
