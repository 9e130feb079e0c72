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

## At 100,000 items a second

`large.toml` gives its busiest relay 11,300 items a second, of which 4,000 are single. Its first 24 s at full size had a p99 wait of 5.50 ticks and 12.9% `unconfirmed`, and broke promise 3.
Nearly all of that was at the eight busiest relays. The trials used a simulated stand-in with the same gateways: 640 relays, 40 builders and 80,000 items a second, for 14 s.
Each row adds to those above, and is one run. The waits are means over the single items of the last 4 s, in ms.

| change | busiest relay | second | third | p99 of all, ticks |
| --- | --- | --- | --- | --- |
| none | 1,686 | 1,706 | 998 | |
| an export has room for one full segment | 1,503 | 1,153 | 1,036 | 4.24 |
| the outbox bundles only neighbours | 1,234 | 1,488 ¹ | 693 | 3.41 |

¹ One builder had deferred this relay for good. See the gate, below.

- **Exports** had room for 1.1 MB, and a segment of 1.7 MB can't be split. Room for one full segment was not enough: once a segment missed a cut, all later ones queued behind it, 500 ms late.
  It would also have let any burst fill an export. The room now follows what a feed steadily brings.
- **The gate** compared each tick's items with its relay's balance, but a segment can have two ticks' items. Others then took it for a flood. The gate now counts all that is unclosed.
  A deferred origin earns only its equal share, so one builder never caught up with this one. That is still so, if a gateway is ever deferred.
- **The line.** A gateway sent 2 MB to each peer at once, so its builder had the offer after 170 ms, too late to hold the cut. Sent to the builder first, it takes 80.
- **Loans** for whole bundles ran out within the rating, since a builder's part was just the mean of a load that is all bundles. At full size, items that waited over a tick for one fell from about 350 a second to 70.

### Bundles of neighbours

A gateway has 7.7 ms of CPU for each single item. Bundles of 8 cost 6.9 with the check, and bundles of 16 cost 6.4. Bundling the smallest parts first also mixed the order, which is now promised.
With an order to keep, a bundle that is late for a closing holds up all behind it. These are the ways that we tried, on `starved-relays-go-on-accepting` with three or four seeds:

| a late bundle | refused | `unconfirmed`, of 3,000 |
| --- | --- | --- |
| is overtaken, as before | 21 to 23% | 133 to 175 |
| holds the rest up for a tick | 18 to 20% | 269 to 456 |
| is given up, and the tick folds its inputs | 28 to 29% | 90 to 186 |
| is waited for as long as that would take, and then given up. **Kept** | 19 to 22% | 105 to 181 |
| the same, and a relay that stays short of CPU holds items half as long. **Kept** | 21 to 24% | 22 to 83 |

Two other starved scenarios then had over 1% of their pairs late, on two seeds of three. A shorter wait did not cure that, nor did bundling only when the tick's fold is full.
Twice the margin for a relay whose folds take twice their price did, on all three.

### On 32 real cores

The clients and the other nodes shared the machine, whose disk took 291 MB/s from `dd`. Each row is one run.

| offered a second | prover | accepted | wait, p99 | `logged`, p99 | the relay's cores |
| --- | --- | --- | --- | --- | --- |
| 2,000 (`gateway.toml`) | `rated` | all, after the first 10 s | 2.59 ticks | 777 ms | 15.3 |
| 3,000 | `rated` | 87% | 2.94 | 795 ms | 20 |
| 4,000 | `free` | 910 a second, and a fifth unanswered | | 14 s | 2 |

At 3,000 the disk is the limit, and the excess is refused. At 4,000 with `free` nothing but the log's queue held the load back, and that was 750 ms long.
Any hitch made a whole group late, and the relay then said that its disk had failed. The queue before a disk that lacks bandwidth is now a quarter of that.
In a model of that disk with one stall, 592 items were late before, and none after.
The same load was then offered on another machine, on eight busy cores with a shared disk. The relay accepted 1,990 a second and refused the rest, with none unanswered and `logged` in 1.5 s at p99. That is one run, with no control.

### One seat or four

`experiments/gateway/{one-seat,four-seats}.toml` offer 11,272 items a second for 20 s, of which 4,000 are single, among 320 relays and 40 builders. Each is one simulated run, from a cold start.

| | cores | wait, p50 and p99, in ticks | `logged`, p99 | refused or `unconfirmed` | worst MB/s out of a relay |
| --- | --- | --- | --- | --- | --- |
| one seat | 32 | 1.77, 4.24 | 1,189 ms | 12,068, all in the first 10 s | 23.8 |
| four seats, in different shards | 36 | 1.17, 1.89 | 156 ms | 0 | 8.2 |

Four seats win on all but cores. Each has its own savings for the start, and its own builder to export it. One seat keeps one order for all its items, so with several a sender must stay with one.

## What an operator should expect

This is the wording of docs/operations.md at e9d4227.

**A gateway** is a relay with much of the traffic. It needs the table's cores and disk, and no setting. Its [bounds on clients](../docs/api.md#limits) grow with `--cores`, by up to 40 MB for each, so set that on a large machine with little memory.
No relay takes more in a tick than [the ceiling](../docs/protocol.md#2-genesis-and-keys), which is 2,500 items at 20,000 a second. A network with no gateways and no large bundles can remove `segment_items` from its genesis file before its launch. That [makes floods smaller](the-ceiling.md#what-it-costs-against-floods).
A gateway that starts at full load refuses much of its first 3 s. Its builder sends its items to every other builder, which for 11,000 a second and 40 builders is 130 MB/s.
So above about 3,000 items a second, [several seats in different shards](gateways.md#one-seat-or-four) do better than one. Keep each sender at one of them, for the sake of its order.
