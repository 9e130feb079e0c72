# A cheap block

**The problem.** [A trace at full size](where-the-time-goes.md#what-a-block-computes-and-allocates) found that each block of 200,000 items cost each builder 2.6 core-seconds and 1.1 GB, on all of its cores at once, beside the export's folds.
Slow pairs rose from 2.4% to 11% around a block. [Sending a block once](a-block-once.md) takes away the gossip. This page is about the rest.

## What each change gains

The benchmarks are `BenchmarkABlocksPath` and the index's `BenchmarkAdd`, on four cores of a busy machine. Each version ran three times, alternately.

| | before | after |
| --- | --- | --- |
| **The file is written as it is encoded.** A voter's whole check of 200,000 items: ms of CPU | 487; 474; 481 | 322; 328; 288 |
| ms by the clock | 233; 227; 225 | 190; 197; 173 |
| MB allocated | 183 | 69 |
| the same for 20,000 items: ms by the clock | 30; 31; 34 | 28; 26; **36** |
| **The index's keys are in order,** so Pebble's sort is quick. Adding 20,000 items, ms | 18; 19; 18 | 10; 11; 12 |
| 200,000 items, ms | 118; 112; 122 | 94; 98; **139** |
| *A cost:* the ledger holds its lock for a quarter as many items at a time. Applying 200,000, ms by the clock | 31; 30; 31 | **43; 44; 37** |

The first rows include a smaller change: a voter sorts a block's segments once, and hashes each once, where it did both twice.
These changes have tests or an argument, and no measure of their own:

- **A block's loops leave the machine's tasks their cores** (`parallel.Urgently`). A loop's helpers come while cores are idle, and go within about a millisecond when a fold or a check needs one. The loop's caller always goes on, so a block is never starved.
- **The loop no longer waits while announcements are settled.** It notes each covering under a lock that was held while a block's segments were hashed, which is about 25 ms for 200,000 items at full size.
- **A voter looks up 4,096 cells in each turn of the loop,** and not one row. That is 20 turns for 350, each of which may wait for a step. This came after the run at full size.
- **The disk's review reads through a small buffer,** and not a whole file at a time.
- **A builder's start wrote to its whole heap budget** about once in fifty ([bug 1340](bugs/bug-1340-a-start-writes-the-whole-heap.md)).

### What the voter still checks

A voter used to open its own file as a client would. That found nothing but an encoder that disagrees with the decoder, an expired item, or an item of another network: the repeats, the root and the included IDs were computed again by the same functions from the same input.
To trust the encoder would give up all three checks. But a stretch of 256 KB is still in the cache when it has just been encoded, so it is decoded and compared there, and its items are checked. The file's header is written last, so no crash leaves a whole file that failed.

## At full size

Real processes on 160 machines, once for each interval, with every change of that day but the index's order and the keeper's last few blocks. Both runs were void, for stolen time. So this table is no measure of one change.
The run with 10 s blocks made one every 5.2 s, by a fault in the turns that had nothing to do with this work. CPU is from three builders' profiles, for each 200,000 items.

| | before, 10 s | 10 s | before, 1 s | 1 s |
| --- | --- | --- | --- | --- |
| slow pairs around blocks; between them | up to 11%; 2.4% | 3.7%; 3.0% | | 2.9% |
| ms from the proposal until the median builder has it; has vetted it; has decided | 285; 770; 1,165 | 203; 387; 577 (half the items) | 124; 199; 416 | 163; 204; 378 |
| core-seconds | 2.6 | 1.4 | | 2.3 |
| consensus: the mean builder's MB/s; the worst's over 10 s | | 0.33; 3.9 | | 0.88; **8.5** |
| copies at the worst builder | 43 | **4.7** | 52 | **4.4** |

The worst builder had most of its time stolen, fell behind, and fetched batches. So **the aim of 4 copies and 4 MB/s is missed there.**
With 1 s blocks, the largest costs that are left are consensus and its streams (0.08 core), the index with its compactions (0.06), vetting (0.05) and the deal (0.03).

## A voter that lacks segments

A call to another builder is a new connection: three or four round trips, and a handshake. A young segment that the proposer has is most likely on its way to the voter already.

- A voter takes segments as they are covered, also while its call is under way, and ends the call when the last has come.
- If all that it lacks are young, it waits a quarter of a tick before it calls. An export's copies arrive within about 150 ms of each other, and the making of the block has passed since. That figure is reasoned, and not tuned.
- A builder that decides a block without having vetted it derives the batch from its pool, for up to four heights in a row. It used to fetch the whole file.

**A builder that leaps to a newer notice still fetches whole batches,** since a notice has no proof. A service for the proof alone would mend that, if the pool still had the segments. The run above has no log that says which way its starved builder went.

## Not built, and why

- **A lower priority for the block's threads.** A thread that the kernel puts last holds up every other at each of the collector's stops.
- **Kept buffers for the deal.** A builder's heap has a fixed budget, so what is kept comes out of the room for garbage. By arithmetic, keeping 180 MB to spare 180 MB for each block takes a builder from 2.2 collections in 10 s to 2.7.
  The deal still reads the file back, which is 60 MB that it could read straight into its pieces.
- **A later or slower index.** It is one goroutine and Pebble's, and a fate must not wait for it.
- **Writing the file beside the rest of the draft** would save about 50 ms for 200,000 items, and 5 ms for 20,000.
