# The checks after the last change, at 8a60a6c

[The outside check](reviews/review-from-outside-of-order.md), [the attack](reviews/review-of-allowances-and-order.md), [the changed tests](reviews/changed-tests-of-the-last-fixes.md) and [the real machines](full-size-fourth-time.md) have their own files.

## New seeds

Of 10,200 simulated scenarios, 61 failed, and 174 more missed only bug 240's bound ([the list](results/search-8.txt)). The family `wide` had 20 of the 61, in 400 scenarios.
We ran seven of the first failures at e9d4227 too, and all seven fail there. None has a trace or a mark of its own.
We read the files of three that had a false date, or gave an item up early. In each, every builder's clock and at least half of the relays' were wrong alike, which is beyond the fault model.

The family `traitors` had been broken since the exit queue: a draw that changed a builder's key ended before the change came into force. The gate plays no such draw, so nobody saw it.

## The soak

**It failed** ([report](results/soak-2.json), [series](results/soak-2.csv)). It had 8 cores to itself, with `--seed 81407`. Promises 1, 2 and 4 held for 316,318 accepted items.

The first failure that the report shows is at minute 23:53. Half a minute earlier we had started the gate on the other 24 cores, beside full-size simulations, and on the same disk. That was our mistake.
The load generator then fell 71 s behind. There were 1,320 late pairs, 290 never covered, 6,266 late answers, a chain that stood still, and 8 times a node "down without a fault". Two items that were owed a place were never included; [they have been traced since](soak.md#the-two-items-that-were-never-included).
We think that the starved machine explains these, but did not trace the others. The run never settled, and we interrupted it after 54 minutes. The six nodes that we asked were then ready, at one height.

Memory and disks were level. Relays' goroutines and open files grew by 25 and 35% in the last quarter, which had the starvation. So this run does not rule out a leak. **It needs repeating on a quiet machine.**

## The long tier

**It did not finish, and two steps failed** ([summary](results/long-2ecd57c5a81c.txt)). We began it late, and stopped it during `gateway` to leave time for the gate. Neither failure is traced, or has a mark.
Both steps ran beside `conformance`, which they had not done before.

- In `restored`, 3 of 166 requests ended `unconfirmed`, where 1% may. That is as many as before the fix of bug 406, after which it had passed four times by itself. So that bug was not the only cause.
- `customers-of-one-proxy` broke promise 74, on quotas and `RateLimit`, once.

## Rows that newer runs replaced

The commit 7a4da06 was rebased afterwards, and is not in the history.

| run | commit | load | verdict | p99, worst | missed |
| --- | --- | --- | --- | --- | --- |
| [large-100k-1](results/large-100k-1.json) | 2cf83c1 | 100,000 | fail | 4.62, never | promises 3 and 5, and most bounds. A builder started 22 s late, and the launch waited for it ([bug 433](bugs/bug-433-a-huge-first-batch-is-listed-late.md)) |
| [large-50k-1](results/large-50k-1.json) | 2cf83c1 | 50,000 | void | 2.42, 5.21 | promise 5 (27 late answers), 1.8% refused. At short machines, 2,705 late pairs and 57,000 items unanswered ([bug 432](bugs/bug-432-a-starved-gateway-does-not-answer.md)) |
| [simulated-large-faults-1](results/simulated-large-faults-1.json) | 7a4da06 | 60 s, a third dead | fail | 3.17, never | promise 3 at a restarted gateway, since mended at a smaller size; 1.4% refused ([bug 430](bugs/bug-430-a-restarted-gateway-lacks-credit.md)) |
| [simulated-large-2](results/simulated-large-2.json) | 4a24e9b | 60 s | fail | 2.63, 4.73 | 1.8% refused, half of that as `pool_full` at the busiest relay ([bug 431](bugs/bug-431-the-busiest-shard-is-full.md)) |

| run | commit | verdict | bound on p99, ticks | p99, worst | p99 with nothing apart | missed |
| --- | --- | --- | --- | --- | --- | --- |
| [simulated-sharded-fast-1](results/simulated-sharded-fast-1.json) | 689a98c | fail | 2 | 2.02, 3.61 | 2.12 | p99 |
| [simulated-sharded-fast-2](results/simulated-sharded-fast-2.json) | 2443c2c | fail | 2 | 2.02, 3.66 | 2.07 | p99 |
| [simulated-sharded-faults-fast-1](results/simulated-sharded-faults-fast-1.json) | 6cc3bba | fail | 2.5 | 3.01, never | 3.07 | p99, promise 3: 6,941 pairs late and 71 never covered ([bug 420](bugs/bug-420-a-returning-builder-is-swamped.md)) |
