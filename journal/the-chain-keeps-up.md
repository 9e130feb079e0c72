# The chain at 100,000 items a second

## The problem

A block's steps ran one after another on one core: the proposer's draft, each voter's draft, encoding, reopening and sync, and then the ledger's turn. With 2 s blocks at 100,000 items/s they took 1.7 to 2.5 s, and with 10 s blocks rounds were lost, which made the next block larger.
The floor is the batch's synced write: 0.4 µs an item, or 80 ms for a 2 s block.

## Each change

`BenchmarkABlocksPath` in `validator` times those steps with a full ledger and a real disk, on six cores. These are ms a block at 100,000 items/s, each a mean of three or four blocks. Other work shared the machine, so every run is given.

| | draft | vet | apply | **path, 2 s** | **path, 10 s** |
| --- | --- | --- | --- | --- | --- |
| before | 615 | 792 | 280 | **1,687** | **5,490** |
| cohorts and one flat table, on one core | 217 | 482 | 77 | **776** | **3,766** |
| the same on six cores | 94 | 267 | 52 | **413**, 410, 476 | **1,430**, 1,850, 1,946 |
| and the disk works during the check | 96 | 189 | 39 | **324**, 2,658 ¹ | **1,499**, 1,997 |

¹ Every step was five to ten times slower, the unchanged ones too, so something else had the machine.

- **Cohorts.** Each block scanned the whole ledger five times for items to close. Each batch's items are now sorted by the second in which they expire, and a block reads only the seconds that it may close. Repeats within a block are found in one table that all cores share, in place of a map of IDs. The two were not timed apart; `apply` gains only from the first.
- **Every core** drafts, encodes, opens and applies. `TestLargeBlocksAreTheSameOnAnyNumberOfCores` holds heads, files and censuses to what the old code made.
- **The disk during the check** gains about 80 ms of a 2 s block. At 10 s the noise hides it. A voter still opens its own file as a client would, and the file's last bytes wait for that verdict.
- **Cutting pieces** on six cores takes 43 ms for 200,000 items, and 237 on one.
- **A block's date** allowed twice the old draft's time, and the next block is due an interval after it. By arithmetic that made 10 s blocks 12 s apart; they are now 10.7.
- **Timeouts and budgets** follow the rating: a round, a builder's share of each service, its heap and its stream, and a relay's room and rate for pieces. No block may pass the 1 GiB that a client reads. These were not measured alone.

The path is now four times its floor.

## Not built: work when an item is covered

| idea | what it could gain, of 324 ms | why not |
| --- | --- | --- |
| Look each item up in the ledger as it is covered. | 56 ms at most: lookups are 30% of a draft. | A row ripens for 1.5 s, so a block or two is applied in between, and the item must be looked up in those again. |
| Write bodies as they are covered, so that a vote syncs only names. | About 95 ms. | A batch would become references into the replicas' log, which is pruned by other rules. Serving, pieces and the index all read a batch's file. It would halve a builder's writes, so it is the next step where the disk is the limit. |

Together they are under 3% of an item's way to `final`, most of which is ripening, the interval, and 1.2 s of pledges.

## Four real builders

Four builders and 16 relays ran as processes, with the `free` prover, no delay between them, and their folders in memory. Clients sent bundles of 250 with forged proofs for 66 s, and so paid for no proving. Every builder dealt every batch.
All ran at idle priority on a busy machine of 32 cores, of which they used about eight. [experiments/README.md](../experiments/README.md#finality) has the commands. *Before* is the same commit without the changes above.

| blocks | | covered to `final`, p50 / p99 | proposals that failed | refused | `unconfirmed` | the machine's load |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s | now | **3.9 / 5.5 s** | 0 | 0 | 0.3% | 55 |
| 2 s | now | **4.0 / 5.4 s** | 0 | 0 | 0.3% | 86 |
| 2 s | before | 35 / 52 s, and half were never final | 8 | 12% | 21% | 187 |
| 10 s | now | **10.7 / 17.0 s** | 0 | 0.07% | 2.8% | 108 |
| 10 s | now | 13.7 / 21.7 s | 0 | 5.6% | 14% | 100 |
| 10 s | before | 28 / 46 s | 4 | 3.1% | 4.7% | 107 |
| 2 s | now, in 8 shards | 4.0 / 8.5 s | 0 | 0 | 0.3% | 57 |
| 10 s | now, in 8 shards | 10.7 / 28.6 s | 0 | 0.7% | 2.5% | |

The load is the kernel's average as a run ended. It was far higher for *before* with 2 s blocks, so that row shows little. Now every covered item became final in every run, and 10 s blocks kept their pace.
A builder took about 0.7 core, and at most 2.9 GB with 2 s blocks or 4.4 GB with 10 s.

The other rows have four shards. With eight, one builder's blocks were often much the largest, as if the others had some segments seconds later. A shard of two relays may not reach four builders in time; that was not traced.
Nor were the `unconfirmed` answers with 10 s blocks. Each of these 16 relays then takes 160 MB of pieces at once, where one of 4,000 would take 6.5.

On six cores the same network is short of CPU, and carries about 72,000 items/s.

Not measured: 40 builders, real lines and a real disk under this load. A 10 s block is 8.3 MB, which its proposer sends to each voter, and a builder on duty sends 650 MB of pieces for it.
