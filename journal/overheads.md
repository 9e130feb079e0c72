# What a node spends outside the protocol

**Problem.** At f96db06, on [real machines](real-machines.md#the-third-design), 15 builders of 40 passed their 2 cores, one relay passed its 128 MB, and three pairs were late.
A builder spent 0.43 core on neither proofs nor its loop, and the mean relay was at 0.126 core of its 0.13. We read that run's records and the profiles of all 40 builders before we changed anything.

## Where it went

| a builder, healthy; from 260 s of profiles | millicores | what was done |
| --- | --- | --- |
| reading links: TLS, copies, decoding, the first hash | 62 | Its segments are no longer packed: an export's groups were of about three. |
| the scheduler | 43 | CometBFT polled each of 39 peers twice in 40 ms. With blocks of 10 s it is now 100 ms. |
| vetting a block | 40 | No hashing again, and no second copy to write it. |
| the stream | 23 | No hashing again. |
| writing links | 21 | |
| the lab's delay line | 20, and 9 of the first row | A reader sleeps on one timer, and wakes once. |
| the collector | 20; under attack 157 | See below. |
| CometBFT's gossip | 22 | It formatted a log line's attributes at each poll, and logged nothing. |
| indexing a batch | 12 | From memory, where it read, decoded and hashed the file. |
| listing a batch | 12 | Likewise. It still checks the file's sum. |
| the lab asking which proof covers an item | 9, on the loop | It asks by segment, which sorts nothing. |

**A builder hashed each body up to seven times**: to decode it, to index it, to announce it, to draft its batch, to index that, to list that, and for the lab. Now it does so once,
and a segment keeps the IDs behind its bodies, for a tenth more memory. A block had cost 1.5 s of CPU in all, so it was a third of the 0.43.

We first took the batch list wholly from memory. Two tests of damaged disks failed, since listing is also how a builder finds out that a file is gone.

## A virtual machine's memory is dear the first time

The two full-size runs were the same for their first 9 s, and on the same machines:

| CPU without the prover, in millicores, over those 9 s | first run | second |
| --- | --- | --- |
| the mean relay | 36 | 31 |
| the mean builder | 438 | 359 |

Most builders' worst 10 s began within the first 8. On a machine like those, touching a GB takes 0.55 s if the host still backs it (0.05 in huge pages), and about 3 s if not.
So a builder's first GB costs it 0.05 core over a minute's run.

**Wrong guess:** that touching a new machine's memory beforehand would spare us that. We did so before the trial below. But these guests hand freed memory back to the host within 5 s, and builders paid for their growth as before.

A builder, and a relay that carries everything, now ask for huge pages. [We had turned that down](relay-cost.md#what-did-not-help) because it meant guessing where Go's heap is;
but a process can allocate its whole budget untouched, mark it, and let it go. A shard's relay gained 2% and grew by 4 MB, so it doesn't.

| `bench --builder --shards 16 --fan-in 4 --cores 2 --prover free`; three runs, side by side, on a shared machine | cores | median tick, ms | its loop |
| --- | --- | --- | --- |
| bbea33d | 0.61, 0.37, 0.34 | 217, 142, 136 | 0.098, 0.065, 0.069 |
| IDs kept, and no copy to write | 0.55, 0.30, 0.31 | 212, 132, 128 | 0.098, 0.065, 0.067 |
| and huge pages | 0.40, 0.31, 0.30 | 187, 125, 132 | 0.087, 0.059, 0.061 |

All had the timer slack below. The bench has no chain and no delay line, so it shows only part of the cuts.

## Stalls

Of the 200 slowest routes from a relay to a builder, **195 began on two machines**, and 170 on one. The worst items took 2 to 2.5 s to reach their *first* builder, and then spread as usual.
That machine ran the same 37 relays' worth of work as its neighbours. But 2.7 of its cores went to something outside our processes, where the median was 0.9; the one slow builder's machine lost 2.9.
So placement was not the cause, though it had left that 0.9 out, and now counts it. `--details` now shows all this from one run's records, and how much the hypervisor stole.

We squeezed real processes to see what helps: 12 or 18 relays and a builder on two cores, three networks side by side, three times.

| | a relay's CPU without the prover, millicores | wait p50, ticks | worst pair | acknowledgement p50, ms | refused |
| --- | --- | --- | --- | --- | --- |
| 12 relays, 81% busy | 31, 34, 33 | 0.96 to 0.99 | 2.4, 2.6, 2.6 | 10 | 0 |
| with a timer slack of 1 ms | 27, 29, 29 | 0.93 to 0.95 | 2.5, 2.2, 2.4 | 9 | 0 |
| 18 relays, overloaded | 31, 30, 29 | 2.11 to 2.15 | 4.8, 4.7, 4.4 | 55 | 435, 376, 368 |
| with the slack | 25, 25, 26 | 1.84 to 1.97 | 5.2, 4.1, 3.9 | 40 | 198, 214, 205 |
| and folds at nice 10 | 23, 24, 25 | 1.48 to 1.81 | 4.8, 4.2, 4.1 | 9 | 248, 257, 237 |

**The slack stays.** Each `fsync` and each client wakes Go's monitor thread, which then polls at 20 µs. No call reaches that thread from inside the process, so the unit and the lab set it.

**Lower priority for folds does not.** It helps the median and not the worst pair, and refuses more. And on a machine of its own it would put anybody's bad proofs ahead of the tick's fold.
A slack of 4 ms, and a relay with no spare threads, were within the noise. We did not try builders ahead of relays: it is the relays' stalls that make pairs late.

## The busiest relay's memory

The binary's own pages are 34 MB of the 128. A relay that holds clients' proofs for 1.25 s has some 35 MB of them, and the log kept a copy of its largest group for good.
The log now writes through one piece of 512 KB. The heap's budget is 55 MB; and a heap beyond its budget grows by as much as a collection scans, from 8% to a third, where it was always a fifth.
Proofs hold no pointers, so collecting often is cheap just when they are many. A builder under attack is the other way round, and will now collect less often and take about a tenth more than its 2.1 GB.

One relay of 12, with 150 uploads a second, was paused and then lost its builder, which filled its lobby. Its peak fell from 115 MB to 101 (one run each). We estimate that the roster and pool of full size add 7.

## A relay, once more

The mean relay's 0.126 core is within 3% of its bound, so we looked again. `perf` sampled 120 real relays for 10 s of `shards-local`, at 5bbbc11. The prover was 81% of their time. Of the rest:

| Go's scheduler and monitor | the loop | writing links | the log | the API | reading links | the lab's delay line | the collector |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 27% | 15 | 12 | 12 | 9 | 8 | 5 | 3 |

No part that we could remove is worth a thousandth of a core, so we changed none.

**Wrong guess:** that a relay could leave its last aggregate out of a fold, since its peers folded that half a tick ago. It would save 0.01 core. We built it, and it applied to 8% of the first 6,000 folds of a simulated network.
With a fan-in of 4 each ring carries proofs one way. The peers' proofs do have all of the aggregate but one cell, and that is the relay's own last segment.

## Back on real machines

One healthy run at full size, with these cuts and that day's changes to the protocol, **failed by more than before**: 3,285 late pairs, and 1% refused. Its machines were slower, so it does not measure the cuts.

| | f96db06 | the trial |
| --- | --- | --- |
| a typical machine's cores outside our processes | 0.9, with what was stolen | 1.1, and 0.26 stolen; 18 machines lost 1 or more |
| a relay without its prover, and its loop, in millicores | 30, 5 | 40, 7 |
| a builder without its prover and loop; its loop | 430; 80 | 520; 126 |
| the busiest relay, MB | 143 | 108 |

Scaled by the first row, a relay is level and a builder's rest is about a tenth less. **We had aimed at half.** The repeated hashing is gone from its profiles.
What is left is mostly its links, a block's drafting and checking, and the first touch of its memory. The worst routes all had a relay or builder on a machine with 22 to 37% stolen.
