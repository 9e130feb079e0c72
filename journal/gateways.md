# A gateway uses its cores and its disk

**The problem.** A relay's bounds were set for 160 items a second. The aim is 4,000.
**The roofline.** Each single submission costs 6.9 ms of the `rated` prover, so 4,000 a second need 28 cores. They write 532 MB/s. This disk took 722 MB/s from `dd` with a sync for each 4 MB.

The real runs are of `experiments/gateway/run`: four relays, a builder and the clients on five cores of a busy machine. Each is one run of 15 s, of which the last 10 count.
Single items have the `free` prover, since five cores can't pay for `rated`. The clients forge their proofs.

| offered a second | with | accepted | `logged`, p99 | the relay's cores | what is next |
| --- | --- | --- | --- | --- | --- |
| 2,000 | none of the below | all | 28 ms | 1.31 | 237 collections |
| 2,000 | room in the heap for 0.4 s of logged proofs | all | 26 ms | 1.26 | 63 collections, for 80 MB more |
| 3,000 | none | 2,004 | 534 ms | 1.8 | the ceiling of 1,024 |
| 3,000 | all, with [the ceiling](the-ceiling.md) and bounds for 16 cores | all | 101 ms | 2.0 | 400 MB/s to the disk |
| 4,000 | none | 1,040, and 22% unanswered | 8 s | | 44,682 connections were cut off |
| 4,000 | all | 1,340, and none unanswered | 1.8 s | | most refusals are `disk_failing`. The five cores may have been the limit as much as the disk |
| 25,000 in bundles of 1,000, `rated` | all | all | 181 ms | 0.84 | 50 MB/s to the disk. Real clients would need 135 cores to fold them |

**Bounds by load, or by cores?** The first try let the bounds on connections and uploads grow with what the relay had just logged, so that a flood could raise nothing.
It collapsed at 3,000 a second, to 270 accepted: once few were logged the bounds shrank, clients were cut off, and their new dials took the cores. The ceiling was still 1,024 then.
Bounds that follow `--cores` have no such state. They let a flood hold more memory on a large machine.

**Which parts to bundle.** A tick takes the oldest thirty parts. With a backlog, the bundlers took the smallest first, so those thirty had 250 items of the 2,300 that waited, and the backlog stayed.
Every fold of eight removes seven parts whichever they are, so bundling the oldest costs no more. Alone, that took `gateway.toml` from a p99 of 4.23 ticks and 0.24% refused, to 2.75 and none (simulated, `rated`, 17 cores).
That scenario has not been run on processes.

**Checkpoints** rewrote all pending items every 3 s. Over 256 KB, segments now go to a file that is written once. A test counts the files; the gain was not timed.
A small relay's checkpoint is unchanged, since a file costs two more syncs.

**Not tried:** writing one group while the last is being synced, and reusing the buffers of proofs.
