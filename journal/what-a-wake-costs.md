# What a wake costs

## The problem

At full size a relay took 0.044 core without its prover, of which its loop was 0.010. Its bytes, hashes and syncs need about 0.015.
[Samples of a rented machine](a-relays-machine.md) put 31% of that time in Go's scheduler and its monitor thread, and half of a relay's system calls only waited or woke a thread.
There a halted core is slow to wake, so each wake also costs time on an item's path.

All figures are of real processes. *Here* is 32 relays with 5 items a second each, and a builder with a chain, on 4 cores of a shared virtual machine: about 75% busy, with the `rated` prover.
Each run had 16 s of load, and the kernel's counts are of 10 s of it. CPU time here moves by a tenth from run to run, and the counts by 2%.

## Why a relay slept 435 times a second

1. **Go preempts the stand-in every 10 ms.** Its thread is locked, so it goes to sleep, and a second thread must wake in order to wake it again. Each collection stopped it twice more.
2. **Go wakes a spare thread whenever one goroutine hands another a message.** That thread looks for work, finds none, and sleeps.
3. **Each timer and each ordinary system call wakes the monitor thread,** which then sleeps twice. Half of those wakes were for the lab's delays.

## What each change gains

| here, each on top of the last | a relay's sleeps a second | its cores without the prover | `logged`, p99 in ms |
| --- | --- | --- | --- |
| as it was | 434, 433, 429, 426 | 0.0174, 0.0194, 0.0182, 0.0198 | 98, 28 |
| the price is paid outside Go's scheduler | 358, 353, 354 | 0.0195, 0.0166, 0.0180 | 25 |
| **and the relay has one thread** | 229, 225 | 0.0143, 0.0153 | 22, 24 |
| and the lab's delays wait on a kernel alarm | 159, 158, 164 | 0.0140, 0.0141, 0.0155 | 23, 24, 28 |

**The price is paid outside Go's scheduler,** as a native prover's would be, or one behind a socket. The thread's CPU clock still has to advance by the whole price, and the audit still checks that.
The old hand-offs counted towards the price, so a little more of it is now computing. Out there no library can be called, so the work is a chain of multiplications in place of SHA-256.
By itself this saves little CPU, if any. But after its first millisecond or two a fold no longer holds one of Go's processors, so no check waits in Go for a fold, and no collection waits for a fold's thread to find a core. A check of 1 ms stays inside, where it wakes nobody.
A collection's two stops together took the builder 0.7 and 3.1 ms at the median, and now 0.07 and 0.11. The longest were 1.8 and 4.4 ms, and now 1.1 and 2.6. Each run had only five or six collections, and no host stole.

**One thread** is then enough for a relay of one shard with up to two cores. Folds still run side by side, each on a thread of its own.
We flooded one relay of ten from 300 connections, with requests and then with handshakes. Its items' waits were no worse than with four threads. It answered 1,900 of those requests a second, where it had answered 7,700.

| the lab's own process, here | sleeps a second | cores |
| --- | --- | --- |
| as it was | 3,750 to 4,100 | 0.19 to 0.23 |
| its clients don't sign, and it has its nodes' timer slack | 2,050 to 2,130 | 0.10 to 0.13 |
| and a single upload is made when it is due | 1,760 to 1,860 | 0.10 to 0.12 |

The uploads are the same bytes, and no node ever saw a signature. Signing was a third of the lab's samples.

**On rented machines** at full density, with 264 relays and 3 builders, the first two changes and the lab's first ran once beside their parent.

| | parent | changed |
| --- | --- | --- |
| 33 relays without their provers, in cores, on the machines that lost under 0.3 core | 1.17 to 1.29 | 0.93 to 1.08 |
| the mean relay without its prover; its memory, MB | 0.0385; 84 | 0.0316; 77 |
| a relay's fold off its core, ms: mean; p99 | 21; 206 | 13; 82 |
| p99 with nothing apart, ticks | 1.87 | 1.66 |
| the most that a relays' machine lost, in cores | 2.6 | 0.7 |

Only the first row compares well, since the hosts stole more from the parent. Two later runs, of the alarm and of long slices, overlapped with the runs before them, and show nothing.

**At full size,** with all of this and that day's changes to the protocol, the mean relay took 0.0367 core without its prover, where it had taken 0.0445. Each is one run of `sharded-10s.toml`, on other machines, and both are void.

**The aim of 0.015 is missed.** Without its loop a relay is at 0.027 there. What is left is flat. By the samples from before these changes, links take 0.007, the log 0.003, and about 0.002 each for the API, the lab's delays and the scheduler.
No copy or allocation that we could remove is over 3% of it. Fewer proofs on the links, and fewer in the log, would gain more.

## Priority

Folds at a low priority were tried three times ([1](overheads.md#stalls), [2](builders-under-siege.md), [3](short-critical-path.md)), and gained little.
Each trial lowered a thread that ran Go. A thread that then has no core keeps one of Go's processors, and holds up every collection.

`Fold.Leisure` says how long nothing waits for a fold. The stand-in lowers its thread to Linux's idle policy only once it has left Go's scheduler, and raises it before it comes back.
A timer raises it when the leisure ends. To raise a priority takes `LimitNICE`, which the unit sets. Without that right, a fold runs as before. We have tested it as root and with no right, and not under systemd.

A rig with one builder can't show the gain, since all its relays close together. So 33 processes shared 4 cores, with nothing but folds and wakes, at random phases.
Each had a fold of 20 ms, a closing fold of 22 ms 200 ms later, and 50 wakes a second with 0.2 ms of work. Each row ran twice.

| ms: p90, p99 | the closing fold | the earlier fold | a wake, until its work is done |
| --- | --- | --- | --- |
| one priority | 59, 128; 60, 90 | 51, 103; 52, 84 | 2.0, 5.2; 2.1, 5.2 |
| **200 ms of leisure for the earlier fold** | **31, 48; 28, 50** | 77, 157; 76, 127 | 0.3, 2.7; 0.3, 2.7 |
| [slices of 30 ms for folds](results/long-slices.patch) | 54, 87; 57, 88 | 51, 82; 52, 82 | 0.6, 3.6; 0.6, 3.7 |
| both | 35, 49; 35, 47 | 88, 142; 86, 193 | 0.3, 2.6; 0.3, 2.2 |

**Long slices lost.** Any process may ask for them, and a thread that wakes then takes a fold's core at once. But that is worth a millisecond or two, and nothing beside leisure.

Links have no priority in the kernel. It would act only where the machine's own queue is the narrowest place, and we did not measure it.

## A builder's garbage

By the profiles at full size, a builder allocated 115 MB/s apart from blocks. Pledges were appended one by one, in encoding and in decoding, which was 11% of that. Replicas' records were 5%, and the lab's delays 4%: each beat took a buffer of 64 KB.
Those are now sized once, or come from a pool. In the next run at full size, three builders allocated 0.9 GB for those things, where they had allocated 3.1. With the cuts to a block's work, their whole garbage fell from 27 GB to 18.
A builder's CPU time outside its prover and loop did not fall: 0.67 core, from 0.69. Of the slow waits for its loop between blocks, 58% were still in a collection, all at robbed machines.
Proofs and bodies are over a third, and stay: the loop, the provers and the links share them without locks, so nobody knows when one is free.

## Wrong guesses

- That the stand-in's preemption was the cost. It was a sixth of the sleeps and little of the CPU; it mattered because it needed the spare threads.
- That a check should leave the scheduler too (233 sleeps for 221, on a smaller rig), or that a fold should leave it as an ordinary system call does (223 for 225).
- That `go:norace` keeps the race detector out of that code. With coverage too, its counters crashed there, so a build with the detector pays inside the scheduler.

## Not built: one connection for builders' calls

`backbone` makes a connection for each call, and HTTP/2 could replace that. We only read and counted.
In 180 s of builders' profiles at full size no call has a sample, and all handshakes together take 0.002 core. About 60 lines of framing would go, and more would come, for pooling and for timing stalls.
A kept connection can be dead after a power cut, where a new one is tried every 700 ms. And a hostile builder's pings and settings would be outside its budget.
