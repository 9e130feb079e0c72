# An independent test of stripes, and of a gateway's restart

It found no loss, wrong answer or crash. It found bugs [1941](../bugs/bug-1941-bearers-aimed-at-a-few-builders.md) and [1942](../bugs/bug-1942-an-export-rebuilt-many-times.md), which are closed, and that stripes did not cause [1940](../bugs/bug-1940-late-beside-withholding-builders-under-the-large-load.md).

## Are stripes used at the rated load?

Rarely. On real machines at full size, the runs that were healthy or had faults had none, and the one with hostile builders had a few. Simulated with 1,000 relays, a tenth that flood brought on none, though that run showed [bug 1943](../bugs/bug-1943-a-simulated-call-overtakes-a-proof.md).
But one relay with 4,000 items a second does, in every tick, so a hostile relay can too. And a hostile builder can have stripes borne at any rating.

## What was played

| | result |
| --- | --- |
| Simulated, rating 20,000: such a gateway, which loses its power; 4 builders withhold, 5 send made-up stripes, 2 are killed and 2 delayed | Five promises kept, with no pull. The p99 was 4.15 ticks and 4.5% ended `unconfirmed`; without stripes, 4.34 and 7.0%. |
| Real processes: 13 builders on lines of 250 Mbit/s, 4,400 items a second at one relay; one withholds, one sends made-up stripes, one is killed and one paused | Five promises kept through 97 deals. 21% ended `unconfirmed`, on 4 cores where it needs 6.5. |
| The same, simulated | 5.7% `unconfirmed`, and a p99 of 4.05. **Without stripes it is better:** 4.1% and 3.56. With no hostile builders or faults, stripes win, by 2.75 to 3.52. |
| Real: 16 builders and 9,000 a second, on 4 cores where it needs 16 | Only one deal. Promise 5 broke, with late refusals from the gateway. |
| Real: `bundles.toml` | Passed. |
| Real: a gateway with 8,000 items a second in bundles of 250, and with 3,000 in bundles of 15; 15 kills and power cuts, by [the outside check's disk](../../conformance/rig/power.py). Before 7, all other nodes were killed | One item was followed of each submission that it called its own: all 8,922 were included. It was ready in 1.4 to 2.7 s, or in up to 5.2 s when all started together. |
| Made-up heads and stripes, in any order, under another export's proof | No crash, nothing covered, and no honest bearer blamed. |
| Stripes that never make an export | A builder holds three exports and 2 MB for each liar, and forgets them in 4 ticks. |

In the thin-line runs about a third of the rebuilt exports needed a pull, with hostile builders or none. Under a rating of 41,666 a relay's second builder also exports, earns no credit, and is not borne.
Under the large load a gateway whose checkpoint is late refuses with `disk_failing`, though its disk is sound.

## Changed tests and checks

| | verdict |
| --- | --- |
| The audit's row for a busy relay's syncs | **Looser, and now mended.** The targets bound `logged` and `replicated`, but not the sync of an item that asks for `replicated`, so the row passes nothing that they forbid. But promise 3 counts from that sync, which could thus buy 1.5 ticks unnoticed. Each such item must now also be covered as if its sync had kept the bound on `logged`. The old row asked that of 99%. |
| An export's room, at a rating of 40,000 | As strict there, with the same proportions. Looser with cause at 100,000, where the new test sets no upper bound. |
| The store's second lookup | Stricter while a request lasts. The cache that it tested is gone. No test fails if the API stops reading ahead. |
| A crowded relay's mesh | Stricter. The old figures still hold among strays. |
| A relay's closings, by their median | As strict in effect. Before the change 3 of its last 9 closings also passed the limit, and the median is the same. |
| Senders' keys before the load; a collection after the launch | They change no send, time or relay, and a collection that runs late counts against the run. They take away stalls of the lab's own, so a gain over earlier runs is not all the nodes'. |

## Not tried

`gateway.toml` on real processes, which needs 32 cores; stripes on several machines; a liar that steals a dealer's credit by exporting its segments first; and the healthy large load after the fixes.
