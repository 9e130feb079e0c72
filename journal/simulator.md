# The simulator, and the search for bugs

All figures are with the `rated` stand-in prover. Times of the simulator itself are from one 32-core machine that other work
kept saturated, so its core-minutes say more than its minutes.

## The problem

A full-size run on real machines takes over a thousand cores, and no failure in it can be repeated. We wanted the real relay and
builder code at that size on one machine, in 30 minutes, and also thousands of tiny runs, each replayed exactly from a seed.
`rated.toml` delivers about two billion segments to nodes, each of which hashes rows and checks folds. That is hours on one thread.

## Many threads, one result

We chose among these by arithmetic, and built only the last.

| option | why not |
| --- | --- |
| one queue of events, one thread | The run turned out to need 122 core-minutes. |
| one queue, with only the provers' tasks on other threads | Rows are hashed and offers encoded in the steps, which would stay serial. |
| whole nodes under `testing/synctest` | The order of goroutines is not repeatable, and sockets and proofs would be real bytes. |
| running ahead and rolling back | Every machine would need snapshots. |
| **windows as wide as the least one-way delay** | chosen |

Nothing that a node does in such a window can reach another before it ends, so all nodes run through it at once. Each takes its
events by (time, sender, sender's count), which no schedule can change. `TestARunReplaysExactlyOnAnyNumberOfThreads` compares
whole records, with every fault, every hostile kind and a chain. At 20 ms round trips a window has hundreds of busy nodes. With no
round trip set it is 0.25 ms wide, and the run is mostly serial.

Segments and messages are shared by pointer, and a proof is 32 bytes that count as 128 KB. The stand-in still checks every
fold, so a wrong one fails here as it would there.

## The first version could not see a busy machine

It charged for proofs alone, gave every node cores of its own, and had no send queue. It matched real runs on machines with cores
to spare (the median within 0.1 tick), and passed three things that review then found on processes: a builder that never caught up because
an honest answer overflowed the queue (L3), a starved network that went on accepting (L7), and late pairs among 1,000 relays on shared machines (L8).
A protocol developed against it would have had the same blind spots.

## What is modelled

- **Cores.** A machine's cores are shared equally among the threads that have work. A process has a loop, a thread for its links, its
  API and its provers, within the real limits. A step's effects start when it is paid for, and events wait for the loop meanwhile.
  With `--machines`, `lab/place` puts the nodes where a real run would, and each machine also pays for its clients and observers.
  Nodes that share cores affect each other at once, so a machine, not a node, is what runs on a thread.
- **Links.** The send queue with its bound and its two classes, the window, the spacing of proofs, a port or a `line` that streams share equally, a pair's
  round trip, three round trips to connect, and the transport's timeouts. Cuts stall a stream. A kill closes sockets, and a power loss doesn't.
- **The disk:** group commit at 4 ms a sync. The chain is [a model](chain.md) too.

Left out: TCP's slow start and loss; the time that a waking thread waits for a core; pauses of the collector and the disk; a network card that a machine's
nodes share; machines of unequal speed; the API's limits by source; the chain's own traffic; the time that batches' pieces take, though their bytes count, and so [the wait of notices for them](bugs/bug-905-final-though-never-dealt.md#the-deal-comes-before-the-notice); and the log's real files, which have crash tests of their own.

With `--machines`, [several of these have since been added](simulator-prices.md).

## Where the prices come from

| option | why not |
| --- | --- |
| time each step as the simulator runs it | A seed would no longer replay a run. It is now [an option](measured-steps.md), for builders. |
| a microbenchmark for each kind of message | It would be rewritten with the protocol, and misses the kernel, TLS and the collector. |
| a constant for each node | A flood, a catch-up or a huge offer would cost nothing. |
| **count general terms in the simulator, time the same scenarios, and fit** | chosen |

`tidewater calibrate` takes under three minutes, and knows nothing of the protocol. The mesh and the transport were both rewritten within the hour, and it only had to be run again.

| ns of CPU for each | first design | second design |
| --- | --- | --- |
| step | 4,740 | 5,550 |
| byte of set encoding, in and out | 37 and 2 | 80 and 66 |
| message, and byte, each way | 20,100 and 2.6 | 12,200 and 2.2 |
| upload, and logging it | 388,000 and 703,000 | 306,000 and 455,000 |
| handshake | 1,520,000 | 1,480,000 |
| second of being alive | 7,920,000 | 4,940,000 |
| mean error of the fit: protocol, whole process | 4%, 16% | 12%, 8% |

Each column is one run, on a machine that other work shared. Trust the sums more than the terms. **Our first two fits were wrong** and looked as good, with errors of 9 and 12%.
A relay sends what it receives, and messages come with bytes, so the first priced messages and bytes sent at nothing. The second put a byte at 0.5 ns, because builders, which have few
bytes for their cost, had no term of their own. What gave it away was the pair of real runs below, which differ by 2.8 ns a byte. Now a byte has one price, a message is timed by itself, and the shapes vary the number of links.
The terms for set encoding and for segments' names still trade places from run to run. The old design's 4 MB offer is charged 150 ms, and took 35.

## How far it is from real processes

All on the first design, one run each, with the binary of commit 80b13153 (afcd54f4 for the first and third rows). Waits are in ticks: median, p99 and worst.

**On one machine,** the one that the prices were measured on, with 7 cores:

| scenario | mode | accepted | wait | what failed |
| --- | --- | --- | --- | --- |
| `restart-in-flood` (L3) | processes | 3,423 | 0.65, 1.48, 1.52 | the builder never returns; 648 links overflow |
| | simulated, own machines | 3,423 | 0.66, 1.49, 1.54 | the builder never returns; 845 links overflow |
| | the old simulator | 3,423 | 0.66, 1.50, 1.55 | nothing: it is back in 0.7 s |
| `starved` (L7) | processes | 16,794 | 1.46, 6.15, 9.42 | 779 pairs late |
| | simulated | 16,607 | 1.68, 7.02, never | 2,266 late, 45 never covered |
| the same with 3 cores | processes | 15,526 | 1.50, 10.4, never | 7,105 late, 32 never covered |
| | simulated | 15,449 | 1.64, 11.5, never | 7,958 late, 312 never covered |
| 31 relays and 6 builders, 84% busy at peak | processes | 6,200 | 1.30, 2.27, 3.12 | |
| | simulated | 6,200 | 1.37, 2.57, 3.31 | |
| 20 relays, all on 50 and 25 Mbit/s | processes | 3,014 | 1.67, 3.39, 3.55 | |
| | simulated | 3,014 | 1.70, 3.45, 3.58 | |

So it is close, and a little pessimistic. Review's honest hot spot wedges a restart in it too. Review's own starved run was worse than either of ours, with 91% late and 1,034 items expired; we did not reproduce that much, in either mode.

**On many virtual machines** of 8 cores, against review's runs of e85e5e5:

| scenario | mode | machines at peak | wait | pairs late | refused as `prover_busy` | worst MB/s in |
| --- | --- | --- | --- | --- | --- | --- |
| one shard: 250 relays on 8 | processes | 91 to 99% | 2.77, 4.99, 8.23 | 2,501 | 872 | 2.84 |
| | simulated | 84 to 93% | 2.00, 3.34, 4.44 | 0 | 0 | 2.79 |
| | a byte at 6 ns | 91 to 99% | 2.15, 3.63, 5.41 | 0 | 0 | 2.76 |
| | a byte at 9 ns | 99 to 100% | 3.07, 5.16, 7.10 | 1,205 | 926 | 2.83 |
| the same on two rings | processes | 76 to 92% | 2.35, 3.80, 6.12 | 4 | 0 | 1.56 |
| | simulated | 68 to 75% | 2.23, 3.40, 4.97 | 0 | 0 | 1.55 |
| | a byte at 9 ns | 76 to 85% | 2.30, 3.67, 5.38 | 0 | 0 | 1.55 |
| `quarter`: 1,000 relays on 79 | processes | 53 to 94% | 1.59, 3.14, 5.85 | 0 | 486 | 8.66 |
| | simulated | 38 to 77% | 1.46, 2.28, 3.83 | 0 | 0 | 8.43 |
| | a byte at 9 ns | 50 to 93% | 1.62, 2.81, 4.35 | 0 | 0 | 8.40 |
| a tenth of them hostile (L8) | processes | 62 to 96% | 1.86, 4.48, 8.55 | 5,322 | 11,160 | 18.2 |
| | simulated | 54 to 89% | 1.53, 2.68, 4.85 | 0 | 0 | 14.2 |
| | a byte at 6 ns | 62 to 100% | 1.62, 3.09, 5.76 | 0 | 0 | 15.2 |
| | a byte at 9 ns | 89 to 100% | 2.41, 6.73, never | 227,368 | 1,543 | 23.8 |

**With the measured prices it is optimistic about such machines,** by 0.4 to 1.8 ticks at p99. It finds L8's broken bound on bytes, and not its late pairs. No row has L8's 8,236 items that were never included, or its one failed connection.

We guessed at the scheduler: real threads wait milliseconds for a core when they wake. The runs on one machine rule that out as the main cause, so we did not model it. The processes' own CPU time is also
about right (a mean relay took 0.039, 0.031, 0.089 and 0.113 core; the table says 0.035, 0.027, 0.097 and 0.118). But the machines were busier than their processes. Their traffic went through tunnels that use the same cores, which
no measurement on loopback sees, and their processors differed in speed. Raising one price, the byte's, brings the failures back. We picked 9 ns on the first scenario; it undershoots the next two and overshoots the last.

So before a run on virtual machines, simulate it twice: with the table, and with `--costs` and a copy whose `byte` is about 6 ns higher. The worst pair may be a tick or more later than in either.

## What a run costs

| scenario | core-minutes | minutes on 7 shared cores | memory |
| --- | --- | --- | --- |
| a random scenario of the basic family, first design | 0.003, from 0.005 | | |
| `quarter.toml` on 79 machines, first design | 12 | 2 | |
| `sharded.toml` on 128 machines | 20 | 4.5 | 12 GB |
| `scale-out.toml`: 16,000 relays | 53 | 11 | 35 GB, held to that by `GOMEMLIMIT` |

We expected set-up and key generation to matter in the small runs. They were under 2%. Signing items and checking those signatures was 40%, and no node ever sees a signature, so the simulator now
has the stand-in vouch for its items. At full size the nodes' own steps are two thirds of the time, the collector an eighth, and the simulator's queues and cores the rest. Nodes also start in parallel now:
4,040 of them had taken 43 s, on one thread.

The first run of `scale-out.toml` left nine pairs in ten uncovered, and the fault was ours: each builder had the 2 cores and the 1 Gbit/s of a network a quarter of that size. They now grow with it, as the targets' bounds do.

## Hostile relays

An attacker written from nothing would be dropped for its clumsiness before it attacked. So ours wraps an honest relay, overhears
its folds through the prover's interface, and takes over its links between two ticks. The seven kinds are 25 attacks, a different one
on each link. Each has a test that it breaks no promise and also that honest nodes *felt* it. That second half found an attack, the
repeated pulls, that never reached the limit it was meant to test.

## The search

`tidewater search` draws 1 to 32 relays, up to five overlapping faults, and sometimes hostile relays, an overload or a chain.
Every given scenario had passed in the simulator at the first try. The search failed 57 of its first 2,000 seeds, and led to six
entries in [bugs.md](bugs.md). `TestTheAuditCatchesABrokenNode` plants one bug for each promise, to show that a pass means something.

We changed the draws in three ways, each checked by a second developer:
- Overloads lasted 8 s at most, so the 125% and the 90% were never judged. They now last up to 20 s, which found more bugs.
  Those of 15 s or more have a rating of 200 items/s; the shorter ones keep 10 to 40.
- Duplicates kept the load after an overload at 105% of the rating, so that it never ended. They now count towards it.
- A skew during which a process starts hits one node only. With most clocks wrong alike, a starting node cannot know the time. It then does seal
  with a wrong timestamp, or stays unready, and **the network may keep the wrong time until it is restarted**. Other skews still hit any number.

### What still fails

The aim was 10,000 passes. **Of seeds 1 to 10,000, 9,991 pass and 9 fail**, at commit 42a1871: 5.1 million items and
12.4 million (item, builder) pairs. None broke promise 1, 2 or 4, or crashed a node.

The run before it failed 31, which led to [more fixes](bugs.md#four-ways-to-be-late-on-slow-links) and no change to the audit or the draws.
Of those 31, four still fail; five seeds fail that had passed. The fixes were tuned on these same seeds, so fresh ones may fail somewhat more often.

| what | when | seeds | before |
| --- | --- | --- | --- |
| promise 3, by 0.85 s | One relay is left for four builders, which take turns at its two places. One of them is 800 ms away, and needs over 3 s to get back. | 179 | 6 |
| promise 5: 125.8% | Both of two relays are delayed by 2 s in an overload, and so don't hear of each other's demand. | 8269 | 4 |
| promise 5: 85.0% | 12 relays of 14 stop in an overload, and their demand is remembered for a few ticks. | 7771 | 2 |
| promise 5: a few refusals after 6 ticks | Ratings of 10 to 40 items/s. In 5604 the hottest relay restarts, and its first segments look like a surge. | 1939, 2605, 5604, 7773, 9375, 9526 | 19 |

None of the nine is shown to be impossible to pass. For 179 we tried letting the far builder keep its place; the other three then starved each other at the one
that was left. At tiny ratings no gate can keep both halves of promise 5 for certain, and we could have passed more seeds by missing the 125% more often,
since the search draws no long overloads there. [admission.md](admission.md#small-ratings) has that trade.

CI ran seeds 1 to 300, and named 179 as known; since the second design it names none. A change to the protocol's timing moves such marginal seeds in and out.
