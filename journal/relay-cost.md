# What one relay costs

Every figure here is of one real process with the `rated` stand-in prover, from `tidewater bench`.

## The problem

The [baseline](baseline.md) missed two bounds: a tick's work was 132 to 147 ms at p99 against 125, and it took
266 to 271 MB against 250. The prover's formula accounts for 60 ms of a tick. The rest is ours, and 4,000 relays pay it.

## What is measured

`bench` starts the ordinary `relay` command in the roster of 4,000, and plays its eight peers and one builder over real links.

- **What the peers hold** comes from shortest paths over the real overlay and phases, with round trips of 20 to 200 ms.
  So they are out of step as in the mesh, and each pulls the segments whose quickest route is through the relay.
- **A tick's work is all the CPU time of the process in those 500 ms**, read from the kernel. Timing only the fold would have given
  about 52 ms and hidden everything below. Memory is the peak since the start, so it includes catching up from nothing.
- **The peers forge their proofs** from the setup secret. Making them honestly would take over a hundred cores.
- **It fails** if a proof doesn't verify, a row's root is not that of the true segments, a pull is answered short, or a
  segment is not covered two ticks after the model says it could be.
- **It leaves out** clients and the chain: nobody submits to this relay, and items leave by expiry, 10,000 a tick. The average
  relay's five submissions a second add 15 ms a tick of prover, by the formula.

## Three changes

The machine was shared, with a load average of 62 to 86, and one binary's own cost moved by half from minute to minute.
So these fifteen runs of 60 s were made *at the same time*, which makes them agree to about 3%
([all figures](results/bench-gains.json)).

| commit | change | tick p99, ms | tick p50 | cores without prover | MB |
| --- | --- | --- | --- | --- | --- |
| `de8453a` | baseline | 132, 132, 132 | 102 | 0.087 to 0.088 | 270 to 271 |
| `0edd196` | pace the collector | 130, 132, 136 | 103 | 0.090 to 0.093 | 219 |
| `1772134` | quiet system calls | 125, 125, 126 | 96 | 0.077 | 218 |
| `03f93bc` | peers tick half a tick apart, done for the wait's sake | 118, 120, 122 | 92 | 0.069 to 0.070 | 218 to 220 |
| `8e8c17d` | pack segments | **107, 109, 112** | 90 | **0.062 to 0.063** | **217 to 218** |
| | bound | 125 | | 0.10 | 250 |

Bytes hardly moved: 8.41 MB/s in against a bound of 8.9, and 16.2 KB of set encoding against 32.

On a quiet machine, alternating with the baseline, p99 at `c7feaec` was 115, 113 and 114 ms against 143, 136 and 130.
Before segments were packed it was 115, 114 and **128** ms against
139, 135 and 147. That third run is a miss. With everything in, the worst that we saw at rated load on the shared machine
was **143** ms, in a 30 s run with the profiler attached; the others were 107 to 120.

### The collector's pace

Only 107 MB was live. Go lets a heap double before it collects, which made 270. A fixed `GOGC` that fits the rated
load would have small networks collect at every tick, and a fixed memory limit would thrash at a million pending. So after each
collection the node sets the next: as Go would, but within a budget of 175 MB, and never less than a fifth above what is live.
It costs 3% more CPU, for a collection every 7 ticks instead of every 13.

### The monitor thread

Go's profile added up to less than the kernel charged, and the process slept 1,340 times a second. `perf` found
the runtime's monitor thread, which Go's profiler cannot see, at 7% of the process. An ordinary system call wakes it, and it then
polls every 20 µs until the process is idle. A relay works in short bursts, so it was always being woken.

Our sockets never block, so the scheduler need not hear of them: package `quiet` makes those calls raw. The price is that a
goroutine may not be preempted until the next timer, 125 ms at most, which is one reason for a node's two spare threads.

### Fewer objects

The p99 was simply the ticks with a collection in them: 28 ms more than the others, for 190,000 objects, two to a segment.
Now the segments of one answer share an allocation if they are of one row and have lifetimes within a factor of two.
There are 28,000 objects, and a collection costs about 20 ms.

The condition is there because an allocation lives as long as its last segment. By row alone, one item in a hundred
that lives for 120 s would keep everything. Pushed segments are not packed, since most are duplicates. A hostile peer can
pad an answer with segments that are never proven, and so pin them beside real ones; past 32 MB of that, a node
stops packing ([bugs.md](bugs.md#padding-pinned-memory)).

## What did not help

Two runs of each, beside two of the version without it.

| tried | cores without prover | verdict |
| --- | --- | --- |
| reading the prover's CPU clock twice a fold, not every 10 µs | 0.119 against 0.117 | We blamed those calls for the monitor's polling. One call wakes it as well as a thousand. |
| no spare threads | 0.096 against 0.105 | A gain, but peers and clients would wait behind the fold in 10 ms slices. |
| one spare thread, not two | 0.104 against 0.105 | Nothing. |
| huge pages for the heap, by `madvise` | 0.077 against 0.087 | A gain, but it means guessing where Go's heap is. It is better left to the machine's `transparent_hugepage` setting. |

## Where a tick goes now

From `perf`, in a run whose median tick was 96 ms.

| prover | links: TLS, yamux, kernel | the state machine | scheduler | hashing items | decoding | collector |
| --- | --- | --- | --- | --- | --- | --- |
| 60 ms | 11 | 8 | 5 | 4 | 3 | 2 |

Nothing stands out any more. The links copy each byte four times in each direction before the kernel sees it; see [links.md](links.md).

## Against the pool and the rate

`tidewater bench --for 20s --sweep DIR`, one run a point, on the shared machine ([figures](results/sweep.json)).
With 40 ticks, p99 is the worst tick.

![Cost against pending items](results/sweep-pending.svg)

Twenty times the pool changes no byte on a link. Only memory grows, by 380 B an item, and with it the collector's tick.
A relay with an empty disk caught up with a million items in 3.1 s.

![Cost against the rate](results/sweep-rate.svg)

Proof traffic is flat. (The 134 is 41 proofs in a window of 40 ticks.) The set encoding levels off below 19 KB, because a row cannot have more than 4,000 segments
however many items are in them. Bodies grow with the rate, as they must.

## The builder

`tidewater bench --builder --cores 2`, with 112 feeds, 310,000 items held, a reader on its stream, and no chain. One run of 30 s each.

| | cores, prover included | MB | MB/s in | a batch of 200,000, from request to last byte |
| --- | --- | --- | --- | --- |
| baseline | 0.90 | 1,106 | 39.2 | 1.26 s |
| `8e8c17d` | 0.82 | 1,076 | 39.0 | 1.24 s |
| bound | 2 | 2,000 | 45 | |

It was within its bounds from the start. Its heap had 115 MB of prints where arithmetic said 60 (16 KB for each feed and row):
every link still held the set that it had been told to catch up with. Letting go of that brought the peak to 942 MB.
Prints are the cost that would grow first: 440 MB, if rows lived for 120 s.

## One node, against 5569dfb

Old is `5569dfb` and new is `4f3b70b`. They took turns on an otherwise idle virtual machine with 32 AMD EPYC cores, three runs each and no warm-up.
Each ran its own `tidewater bench`, since the protocol differs. Every run is here, in order, and none failed. With 20 or 40 ticks, p99 is the worst tick.

- Builder: `--builder --shards 16 --fan-in 4 --for 10s`
- Relay: `--for 20s`
- Relay in shards: `--shards 16 --fan-in 4 --for 20s`

| | cores | cores without prover | MB | MB/s in | MB/s out | tick p50, ms | tick p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| builder, old | 1.24, 1.14, 1.19 | 0.44, 0.34, 0.38 | 825, 838, 839 | 32.6 to 32.7 | 0.030 | 560, 519, 543 | 988, 869, 913 |
| builder, new | 1.14, 1.10, 1.22 | 0.38, 0.34, 0.46 | 868, 887, 826 | 32.7 to 32.8 | 0.247 | 504, 496, 503 | 866, 910, **1,221** |
| relay, old | 0.187, 0.183, 0.175 | 0.076, 0.072, 0.064 | 216, 214, 217 | 8.41 to 8.42 | 8.07 to 8.10 | 91, 89, 85 | 121, 117, 112 |
| relay, new | 0.189, 0.178, 0.194 | 0.078, 0.067, 0.083 | 216, 217, 216 | 8.41 to 8.42 | 8.08 to 8.09 | 92, 87, 94 | 124, 108, **125.9** |
| in shards, old | 0.081, 0.082, 0.083 | 0.021, 0.022, 0.023 | 78, 78, 78 | 1.45 | 1.93 to 1.94 | 40, 41, 41 | 48, 49, 50 |
| in shards, new | 0.081, 0.084, 0.085 | 0.020, 0.023, 0.024 | 79, 78, 79 | 1.45 | 1.91 to 1.92 | 40, 41, 42 | 47, 48, 50 |

The new code is no cheaper overall, and in places it is worse.

- **One new relay run missed the bound of 125 ms**, and no old one did. Without the prover, the median relay takes 8% more CPU, and 6% more in shards.
  The ranges overlap, so three runs don't settle that. The machine also waited for its host's CPUs in the first two old relay runs (5.5 and 1.8 s) and the first new one (1.0 s), but not in the miss.
- **The builder** sends eight times the bytes, has 30 MB more at the median, and had the worst tick of all. It caught up in 2.6, 2.5 and 2.4 s against 1.8, 1.9 and 1.9.
  Its median tick is 7% shorter. A batch of 200,000 took 1.22, 1.14 and 1.17 s against 2.47, 1.02 and 1.15.

The builder's bench has no chain and no patches, so it says nothing of their cost. Nor do these runs measure exports:
the builder had the default `--cores 1` and made none, as a builder does when its prover has no core to spare.

### Again, with exports

New is now `a43d8af`, after [the cuts outside the protocol](overheads.md). These took turns on six cores of a **busy** machine, which makes everything a third dearer than above; `--for 20s`.
The builder had `--cores 2`, so the new one made an export at every tick and took 39. The loop's share of the time is from both versions' `step_seconds`.

| | cores | cores without prover | loop | MB | tick p50, ms | tick p99 |
| --- | --- | --- | --- | --- | --- | --- |
| builder, old | 1.40, lost, 1.40 | 0.59, lost, 0.59 | 0.179, 0.184, 0.181 | 896, 887 | 621, 617 | 1,114, 1,075 |
| builder, new | **1.61, 1.60, 1.62** | 0.43, 0.42, 0.45 | 0.098, 0.101, 0.102 | **962, 920, 970** | 725, 731, 736 | 1,273, 1,128, 1,237 |
| relay, old | 0.208, 0.218, 0.225 | 0.097, 0.107, 0.113 | 0.029, 0.031, 0.035 | 214 to 216 | 102, 106, 108 | 124, 138, 141 |
| relay, new | 0.208, 0.217, 0.210 | 0.097, 0.106, 0.098 | 0.030, 0.031, 0.031 | 217 to 218 | 102, 106, 102 | 133, 133, 134 |
| in shards, old | 0.095, 0.098, 0.097 | 0.035, 0.038, 0.036 | 0.006 | 76 to 77 | 47, 49, 47 | 60, 61, 59 |
| in shards, new | 0.096, 0.096, 0.097 | 0.035, 0.035, 0.036 | 0.007 | 77 to 79 | 47, 47, 47 | 59, 57, 58 |

A relay is level. Both versions miss the 125 ms on this machine. A builder spends a quarter less apart from its prover, and its loop little over half; steps over 8 ms fell from 45 a run to 11 to 13.
**Its total is higher,** by the export's fold. The old bench has no patches, which were a third of an old builder's CPU on real machines, so the totals don't compare.

One old run was lost because its batch of 200,000 was refused as too slow. The new bench asks once more, and counts the time: that batch took 2.6, 1.5 and 2.6 s, against 1.9 and 1.6. Catching up took 3 s, against 2.

### Once more, on an idle machine

New is 20a364d, after [the work on the loop](loop.md). They took turns on an idle machine, three runs each of `--for 15s`; none failed. The builder had `--cores 2`.

| | cores | cores without prover | MB | tick p99, ms | a batch of 200,000, s |
| --- | --- | --- | --- | --- | --- |
| builder, old | 1.30, 1.24, 1.23 | 0.49, 0.44, 0.42 | 804, 815, 849 | 1,079, 871, 923 | 2.3, 1.2, 1.3 |
| builder, new | **1.39, 1.40, 1.39** | 0.34, 0.36, 0.32 | **993, 1,003, 960** | 1,011, 970, 899 | 1.4, 1.2, 0.9 |
| relay, old | 0.191, 0.189, 0.194 | 0.080, 0.077, 0.083 | 214 to 216 | 117, 112, 117 | |
| relay, new | 0.191, 0.189, 0.191 | 0.080, 0.077, 0.080 | 216 to 218 | 117, 117, 115 | |
| in shards, old | 0.085, 0.086, 0.086 | 0.025, 0.025, 0.025 | 76 to 77 | 52, 52, 51 | |
| in shards, new | 0.082, 0.084, 0.085 | 0.022, 0.023, 0.024 | 79 | 47, 47, 53 | |

A relay is level. A builder again spends a quarter less apart from its prover, and **more in all**, since only the new bench makes it deal with other builders.
On real machines, where both do, the mean builder went from 1.8 cores to [1.5](results/sharded-9.json); those were different machines.
