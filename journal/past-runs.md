# Past runs of the searches, the forks and the soak

These stood in docs/testing.md until dc2b026. Each is of the commit that it names.

## Random scenarios

**Of the 115 seeds below that still failed before the corrections, 83 do after them** ([the list](results/search-7.txt), at 4e3668c; [84](results/search-4.txt) at fbb1f4a). Most accept too much in an overload. None loses an item.
Of about 2,700 scenarios on new seeds, 10 failed ([the list](results/search-5.txt), at 7a9571c), by late answers, refusals, or late items and a false date. None has been traced.
**Of 20,000 more, 84 failed** ([the list](results/search-6.txt), at f5820f5). About half missed only the time for acknowledgements (bug 102). In 13 every builder's clock and most relays' were wrong alike, as in bug 13:
there dates were false, items were rejected, given up early or never covered, and once a builder no longer had the proof of an item that it had announced. The rest have late items or wrong refusals, and were not traced.

**Of 12,000 random simulated scenarios in all four families, on seeds that had never been run, 5 failed** ([the list](results/search-3.txt)). That was at 9714be6.
Two had late items under a delay of 400 ms, two refused after an overload, and one accepted 89.7% of its rating.

**Of about 90,000 before that, at a43d8af, 186 failed** ([the list](results/search-2.txt)). At 9714be6, 65 of those still do. [The journal](fourth-search.md) has the causes, mended and not.
None has been shown to be impossible for any design.

| what fails | seeds | |
| --- | --- | --- |
| promise 5: over 125% of the rating accepted | 28 | 21 at ratings under 100, by up to 226% in a first window: [why](asking.md#small-ratings-are-not-short-of-news) |
| promise 5: under 90%; refusals that went on; a late answer | 5; 7; 1 | |
| over 0.1% refused outside an overload | 3 | |
| promise 3: late, or never covered | 15 | 12 have hostile builders, and 2 a delay of 400 ms as a cut heals. In one, the item's only copy was in a flooder's segment. |
| promise 3: too many late in a shortage | 2 | |
| the p99 of waits or acknowledgements | 4 | |

**Of 100,000 earlier ones, on seeds that had never been run, 111 failed** ([the list](results/search-1.txt)). That was at 99a4cd8b, under a looser audit than today's,
and in the `basic` and `harsh` families alone: none had a change to the roster or a hostile builder. The list has the first example of each failure, so a seed's worst window may be worse.

| what failed | times | worst in the list |
| --- | --- | --- |
| promise 5: over 125% of the rating accepted | 49 | 259% at a rating of 10 items/s, and 187% at one of 200 |
| promise 5: under 90% accepted | 20 | 70.5% |
| promise 5: refusals that went on | 26 | |
| over 0.1% refused outside an overload | 12 | 43% |
| promise 5: an answer was late | 1 | 2.06 s |
| promise 3: late, or late too often in a shortage | 3, 2 | |
| promise 3: never covered | 1 | Its relay's disk was wiped, and a hostile relay seems to have had the only other copy. |
| promise 3: a builder was never ready | 2 | fixed since |
| promise 1: a paused proposer's batch was dated early | 1 | 1.4 s; fixed since |

## Forks

With hostile builders, [5 of 100 seeds](results/forks-hostile-1.txt) were too slow to resume, on a machine that other work kept full, and on an overloaded one [44 of 59](votes.md#forks). None forked at a height that had been heard of.
Of [100 more](results/forks-hostile-2.txt), at 6505be6, 6 replaced a batch that nobody had heard of, and 1 halted, [for a cause since mended](votes.md#forks).
Of [another 100](results/forks-hostile-3.txt), on quiet machines at 4f3b70b, 4 replaced such a batch, and 1 [was too slow to resume](lost-batches.md#a-builder-that-doles-out-the-history), which is mended too.
**Of [the last 100](results/forks-hostile-4.txt), none failed:** 95 ran at 0302c48, and 5 at 7de6b19, after a fault in the harness was mended. 43 went on without a lost batch, and 2 replaced one that no builder had served. In 34 the chain went on only once operators had given up on a hostile builder, or released locks.
Its earlier runs kept no reports. In the worst, [40 seeds of 100 halted](audit.md#a-third-reader).

## Half an hour of faults

[`soak.toml`](../scenarios/soak.toml) holds 16 relays and 4 builders at their rating of 200 items/s, with the chain on,
through 148 random faults of the nine kinds that one machine can apply. Four relays and one builder suffer only those
that spare the process, so that a leak would show in them.

```sh
test/soak/sample.py ./tidewater scenarios/soak.toml soak.csv 10000 --report soak.json   # 8 cores
test/soak/level.py soak.csv soak.svg
```

**Commit `d00ce59`, real processes on one 8-core machine, `rated` prover: every promise held**
([report](results/soak-1.json), [series](results/soak-1.csv)). Of 334,178 accepted items, 333,823 were included and
355 expired. The worst of 1,336,712 pairs took 3.96 ticks, and the slowest restart 1.5 s.

| never restarted: minutes 15 to 22.5, and 22.5 to 30 | relays | builder |
| --- | --- | --- |
| resident memory, mean | 81.4, 82.8 MB | 378, 387 MB |
| disk, mean | 11.4, 12.1 MB | 44.0, 44.3 MB |
| goroutines, lower quartile at the node where it rose most | 76, 78 | 112, 112 |
| open files, likewise | 24, 25 | 25, 24 |

![Memory, goroutines, open files and disk over 30 minutes](results/soak-1.svg)

The builder's first nine minutes fill its archive of censuses, which is bounded. Each step in a relay's files is the
clients' idle connections, for two minutes after a pause.

**The run first failed two checks, and both checks were wrong.** They were replaced, and the same record was judged
again: [the journal](soak.md) has both verdicts. Not covered: hostile relays, power loss, the full rating,
and growth too slow to show in a quarter of an hour.

The first 15 minutes were played again at `4fc501f`, after more fixes, and judged by the same corrected audit: every
promise held ([report](results/soak-half.json)), and the builder levelled off at 306 MB.

**[`soak-shards.toml`](../scenarios/soak-shards.toml)** has the same kinds of fault, with 24 relays in two shards, 7 builders, two hostile relays, a hostile builder and 16 changes of the roster.
At `f65a7b9`, with the `free` prover, all 342,334 accepted items were included, and the worst pair took 3.39 ticks ([report](results/soak-shards-1.json), [series](results/soak-shards-1.csv)).
Relays levelled off at 94 MB, and builders at 193; nothing that is judged rose by more than 3.6%. It missed one bound, as expected: 0.94% of first answers were `unconfirmed` (bug 102).
It shared its cores with other work, and the audit then took 12 minutes to ask for the stories. The protocol has changed since.

## The files in deploy/

| | what was run | what was not |
| --- | --- | --- |
| the systemd unit | `systemd-analyze verify`; `node.toml`, with other paths and addresses, on plain processes | **systemd itself**, and the `sudo` commands above |
| the image | its `go build`, and its settings | **Docker itself**: we had no engine |
| the compose file | It loads in Compose's own parser. Its nodes, traffic and Prometheus (2.42) ran as plain processes, on loopback addresses in place of names. | containers, their volumes and their names; the two images that it pulls |
| alerts and dashboard | `promtool`'s tests; every panel's query, against that Prometheus | **Grafana**, so nobody has seen the panels drawn |
| releases | `goreleaser check`, and a snapshot of all four archives; the binary for Linux on amd64 | **the binaries for macOS** and arm64; signing; publishing |

## Full size at 8a60a6c

These were in docs/performance.md until the runs of [where-the-time-goes](where-the-time-goes.md) replaced them.

### `--target fast`: 160 machines, and one for each builder

These ran once each on one set of machines, in this order. The control is the commit before [aligning](aligning.md). [The journal](full-size-fourth-time.md) has more.
Hosts stole 0.9 core from the mean machine. On [a set that lost 0.5](full-size-third-time.md), an earlier commit kept the five promises when healthy, with a p99 of 1.82.

| run | commit | verdict | bound on p99, ticks | p99, worst | p99 with nothing apart | pairs over 6 ticks; more at short machines | also missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [sharded-fast-4](results/sharded-fast-4.json) | 8a60a6c | fail | 2 | 1.99, 5.24 | 3.29 | 0; 14,453 | promise 5 (1 late answer), 53 logged items overtaken ([bug 535](bugs/bug-535-a-logged-item-is-overtaken.md)) |
| [sharded-fast-control-3](results/sharded-fast-control-3.json) | 049a39c | fail | 2 | 2.76, 4.95 | 3.97 | 0; 17,151 | promise 5 (10), p99, 5.8% `unconfirmed`. **34 relays started late** |
| [sharded-faults-fast-3](results/sharded-faults-fast-3.json) | 8a60a6c | fail | 2.5 | 2.58, 6.35 | 4.07 | 742; 192,079 | promise 5 (17), p99, 24% `unconfirmed`, nothing final for 51 s. **A builder was not ready at the start** |
| [sharded-hostile-builders-fast-3](results/sharded-hostile-builders-fast-3.json) | 8a60a6c | void | 3.5 | 3.17, 9.86 | 3.77 | 327; 11,644 | promise 5 (8), 1,687 items included late, 0.5% `unconfirmed` |
| [sharded-hostile-fast-3](results/sharded-hostile-fast-3.json) | 8a60a6c | void | 3.5 | 3.23, 14.11 | 4.16 | 5,385; 31,832 | 36 items included late, builders not ready 3 times, 0.3% `unconfirmed`, bytes into 2 relays |

| healthy | bound | 8a60a6c | control |
| --- | --- | --- | --- |
| pairs apart | 10% | **21%** | **28%** |
| send to `logged`, median and p99, ms | p99 100 | 6; 40 | 6; 38 |
| send to `replicated`, likewise | p99 1,250 | 733; 1,117 | 1,005; **never** |
| refused, at machines that were not short | 0.1% | 0.000% | 0.030% |
| refused, at all machines | | 1.3% | 1.9% |
| MB/s into a relay, and out: worst relay and 10 s | 1.9; 3.1 | 1.90; 2.75 | 1.87; 2.59 |
| the mean relay's cores, with its prover | 0.13 | 0.123 | 0.127 |
| a relay's memory, worst MB | 128 | 114 | 110 |
| MB/s into a builder, worst | 45 | 26 | 31 |
| a builder's cores, mean and worst | 4 | 2.78; 3.35 | 2.02; 2.85 |
| a builder's memory, worst GB | 2 | 1.6 | 1.6 |

### The default target: 128 machines, which builders share with relays

**8a60a6c has over five times as many late pairs as ca3703d,** which had no replicas at builders. It refuses fewer items. These ran once each, on 128 of the same machines.

| run | commit | verdict | p99, worst | p99 with nothing apart | late pairs, with nothing apart | refused; `unconfirmed` | a builder's cores, mean and worst, of 2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [sharded-20](results/sharded-20.json) | 8a60a6c | fail | 3.32, 8.91 | 4.69 | 195,683, all but 226 at short machines; 4,436 there were never covered | 16,877; 11,120 | 2.15; 2.70 |
| [sharded-21](results/sharded-21.json) | ca3703d | fail | 4.45, 13.19 | 4.45 | 34,691 | 28,968; none possible | 1.64; 2.04 |

Both also broke promise 5, by 3 and 11 late answers. In the first, 24 logged items were overtaken.
