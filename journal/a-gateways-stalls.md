# A gateway's stalls, and its restart

**The problem.** At 25,000 items a second in bundles, [a long run](long-runs-on-quiet-machines.md) stalled twice, and its restart took 3,001 ms. All figures here are from real processes under `experiments/gateway/endure`.

## The stall

The question needed quiet machines of 8 cores: does a short stall feed on itself, by the loop's looking for endings again?

**Only in part.** After a pause of 1.5 s the old gateway recovered within seconds, twice. It stalled later, for 40 s, exactly while its host stole 21 to 42% of the machine.
In that stall the loop's own lookups did rise from 0.05 of a core to 0.26, since the 16,384 remembered ones had turned over. So the guess named a burden, and not the cause.

| change | by itself, in cores of 2.0 |
| --- | --- |
| A lookup lasts as long as its request, in place of a cache | The loop can't be left to do it again while the request waits. Calm: 0.25 to 0.21. |
| An item is looked for only in the notices that its own expiry allows, and not its bundle's soonest | 0.68 to 0.39 |

The new gateway then ran for 14 minutes on a quiet machine, and refused nothing in the first 13. It took 1.6 cores and 408 MB.
In the last minute it and a second gateway on that machine each left about 4 s of requests late or unanswered. A third run's client had been thrashing beside them. We did not trace it.

**Heavy theft still stalls it.** `STEAL=60` stops the gateway for 60 ms of each 100, for 30 s. In three alternating runs of each version, both confirmed next to nothing in that time.
The old one mostly answered `timeout` (588,000 to 637,500 items), and the new one more often `unconfirmed` (146,000 to 336,500 timeouts). It should refuse a part early, and confirm the rest. That is not built.

## The restart

1.4 s of it went on sending the log again, at one segment a tick. Checkpoints were six ticks apart, however many items that left. Now one follows each fold of over 1,024 logged items.

| ready after a kill, in ms | |
| --- | --- |
| before | 3,132; 3,038; 2,304 |
| now | 1,880; 1,436; 1,450 |
| now, after 14 minutes | 2,242 |

It costs a fold of two inputs in each tick, and 1.25 to 1.6 KB written for an item, where that was 1.2 to 1.3.
A relay that comes back to a crowded machine [waits for a turn](a-gentle-return.md), which took a gateway up to 3.6 s. One that has tables of endings now takes none.

## Single items

- **910 a second at `rated`** refused nothing in 400 s on one machine, nor in the first 13 minutes on another. The 1% of the earlier run did not come again, and its cause is unknown.
- **4,000 a second at `free` collapsed twice, in the client.** The machine spent 90% of its time in the kernel, with 400,000 interrupts a second. The forger read each fresh page before it wrote there, so the kernel mapped the page twice and interrupted every core.
  In runs of 24 s that forger collapsed three times of three. One that only writes did once, while its host was short of cores, and otherwise refused nothing. There has been no long run since, and the 54 lost connections remain untraced.

## The whole 15 minutes

Real processes at 77616a83, once each. The three ran side by side, each on its own 8 cores of one machine whose other cores were compiling. [The guide](../docs/operations.md#sizing) has their memory, disk and restarts. **Each kept those bounds,** and every item that was checked after the kill was included.

| load | refused before the kill | `replicated`: p50, p99 |
| --- | --- | --- |
| [25,000 a second in bundles, `rated`](results/endure-bundles.txt) | none | 491, 752 ms |
| [4,000 single items, `free`](results/endure-singles.txt), with `-bare` | none | 326, 563 ms |
| [910 single items, `rated`](results/endure-rated.txt) | 0.3%, as `prover_busy` in two of the minutes | 436, 954 ms |

The last row misses the 0.1% for refusals. It is all that seven cores can prove, and its clients shared them.

**In the second row 424 requests got no answer before the kill.** The bare client keeps a stack of idle connections, and did not notice those that the relay had closed after two minutes. That is by reading; it now drops them after 90 s.
[A second run](results/endure-singles-on-shared-cores.txt) with that client had no such request while it kept up. But other work took its cores and its disk for minutes, and **it collapsed twice and failed,** with 1,553 MB and 6.7 KB for an item. It lost no item, and was ready 1.8 s after the kill.
So a starved gateway does not keep its bound on memory. At 8bbc3ab, a gateway that took 14,400 items a second for two minutes had 235 MB, and was ready 1.7 s after a restart.
