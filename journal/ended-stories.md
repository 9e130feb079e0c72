# Ended stories are on the disk

**The problem.** A relay kept each story on its heap until 11 minutes after the item's expiry, at 400 to 550 bytes. On real processes, 4,000 items a second took 1.2 GB
after 13 minutes, and a restart then took 20 to 50 s, with `/livez` silent. 25,000 a second would have taken 10 GB. Earlier runs of gateways ended after a minute, so none showed this.

**What must stay true.** A story that was told as final is told again, in a halt too, and to a copy of the item. An ordinary relay, of which a machine runs dozens, may pay nothing.

## The options

| | why not, or what it costs |
| --- | --- |
| Forget a story at its end, and ask the builders | A copy of a final item would be `undecided`, and a relay that is cut off could tell no ending. Both weaken a promise. |
| Pack the stories in memory | 19 million at 25,000 a second are 1.5 GB even at 80 bytes, and a start reads them all. |
| Pebble, as the builders' index | Not built. It has threads and a cache in every relay, ends the process if it can't write its manifest, and would have to delete random keys by age. Its damage is not the log's, which costs one record. |
| Pebble's table files, without the database | Not built. Their filters are read through an iterator, for each of 300 files. Its Bloom filter alone would do, but needs an index beside it. |
| **Hash tables of the log's own frames** | 170 lines. One list of 16-bit prints is both the filter and the index. |

## The design

- The machine has only open stories, and each ended one for 2 s. It finds the rest through `core.Endings`. Every relay works so, in the simulator too, so all tests of stories pass that way.
- The log keeps a packed copy of its journal of stories, at 80 bytes each. Once 65,536 have ended, it writes those as a table, writes the open ones again, and deletes the older files.
  No other write waits for that. A relay with under 80 items a second never gets there, and writes just what it did.
- A start reads the journal, which has the open stories and the endings of the last table or two. Of each table it reads only the prints: 2.25 bytes a story. If those are damaged, it reads that table whole.
- An older folder needs no step of its own. Its journal is read as before, once, and the first checkpoint makes a table of it.
- A lookup is a call in a step, which could wait for the disk. So the request's own goroutine looks first, and the log remembers the result.

A lookup in vain among 300 tables takes 49 µs by ID alone, and 4 µs with an expiry that 46 of them span (`BenchmarkEnding`). A new item's expiry is often beyond all of them.

**What is left.** A relay forgets nothing in the first 13 minutes of a life, since its clock may be wrong. One that never lives so long keeps all its tables, and their prints: 200 MB an hour at 25,000 a second.

## Results

On real processes, with four shared cores. The first row is two minutes of bundles with the `free` prover, as fast as the relay took them.

| | before | after |
| --- | --- | --- |
| 1.7 and 1.85 million items: memory; ready after a restart | 787 and 830 MB; 8 and 9 s | 277 MB; 1.2 s |

Two runs of `experiments/gateway/endure` lasted 15 minutes. [The guide](../docs/operations.md) has their memory, disk and restarts. Builds and tests ran on the same four cores for part of each.

- **25,000 a second in bundles, `rated`.** Memory was level at 420 MB, and at 560 after the first disturbance. 0.15% of the items were refused, and 0.9% ended `unconfirmed`, nearly all in the thirteenth minute.
  Blocks were on time then, and the machine's disk was filling fast from other work. The cause was not found. Every sampled item of the last ten minutes was included.
- **4,000 single items a second, `free`.** In minutes without other work it refused about 0.03%, and with it up to 15%: 4.3% in all. About 3,000 requests met a closed connection, probably an idle one, which that client doesn't try again.
