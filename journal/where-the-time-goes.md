# Where the time goes

## The question

At 5d0383a8, `sharded.toml` on 160 machines has a p99 of 1.8 ticks between blocks, and about 2.9 for four seconds around each block. With the `free` prover those are 1.55 and 2.5.
Pacing consensus's gossip made the rise shorter, but hardly lower. All else that we knew was a coincidence in time.

**For pairs around a block, which hop loses the tick, and what does it wait for?** Each suspect would leave its own mark in [the tables](../docs/tracing.md).

| suspect | the blame would be on | when | beside it |
| --- | --- | --- | --- |
| consensus's gossip | the wire, on feeds and exports alike | from 0, before any `dealing` | builders' bytes in and out both rise |
| the pieces' bytes | the export's socket, queue and wire; feeds far less | during `dealing` | only builders' bytes out rise |
| the pieces' syncs | `relay: sync` | during `sync pieces` | relays' disks are busy |
| the block's work at builders | their folds and checks off their cores, or their loops | during `vetting`, or as the block is applied | builders stall for cores; long steps |
| the block's work at relays | the relay's fold off its core, or a late closing, and then missed slots | with the notice, or the witnessed height | relays' machines stall for cores |
| the collector | any phase that computes | | most blamed pairs are in a collection |
| the lab | the client, or the stream to the lab | as it opens the batch | |

Two more questions go to the same machines, since one machine can't show them either. With 1 s blocks, which stage of the time to `final` is longest? And what does it cost at full size that relays now hear of a batch only after its deal?
So the runs are `sharded-10s.toml` and `sharded-1s.toml`, once each, on 160 machines of 8 cores. The rise has never shown on fewer.

## The method

A proof's first 8 bytes name it at every node, so no message needs a field for the trace. Each node notes when each proof passes each point, and which segments each step covered (`lab/tracer`).
It joins nothing. After the run, `lab/hops` walks back from each pair's covering: to the export, the feed's proof, the fold and the upload. Nothing is sampled.

- **The seams** in the node tell when a message was written or read, when a sync ended, and when a deal began and ended. Tasks are timed by wrapping the machine.
- **Machines** are read four times a second: each kind of CPU time, pressure stalls, the disk's busy time, bytes, retransmissions and drops. A reading takes 0.5 ms.
- **Clocks.** The audit measures each machine's clock once, in the launch, and corrects nothing. They were up to 60 ms off, which is many times a healthy wire's time.
  So each machine now asks host 0 twice a second under load, and the tables are corrected by the quickest answer. The audit's own waits are still not corrected.
- **Not traced:** the way through the mesh, and the way of vouchers back to a relay. A kernel's queue can't be told from the network's.

### What it costs

Real processes on 4 cores: 64 relays with 5 items a second each, 2 builders, the `free` prover, 20 s. The runs alternated.

| | without | with |
| --- | --- | --- |
| a relay's cores | 0.0245, 0.0251, 0.0247 | 0.0261, 0.0260, 0.0245 |
| a builder's cores, with 64 feeds | 0.120, 0.121, 0.116 | 0.127, 0.122, 0.120 |
| p99, ticks | 1.19, 1.20, 1.26 | 1.20, 1.20, 1.20 |

That is about 0.001 core at a relay, which counts towards its bound of 0.13. A builder at full size has about twice the proofs and fifty times the segments, and was not measured.
Made-up traces of the full size add 0.5 MB to the record of a machine of relays, and 1.7 MB to a builder's. Their tables took 20 to 23 s on 4 cores, and up to 8 GB with the making of the traces (`BenchmarkFullSize`).

## The least time for each phase

These are counted, and not measured. They are for `sharded.toml`: the `rated` prover (a check takes 1 ms, and a fold 1.25 ms and 5 for each input), proofs of 131 KB, builders of 8 cores, and lines of 1 Gbit/s.
They keep what the promises force, which is one proof a link and tick, and two links.

| phase | mean, ms | at most | how |
| --- | --- | --- | --- |
| upload, check, sync | 3 | 3 | a proof on the line; a check; one sync, taken as 1 ms |
| for the closing | 250 | 500 | one proof a tick |
| the relay's fold | 11 | 11 | two inputs: its last proof, and one part into which the items were bundled beforehand |
| feed: the lab's delay | 55 | 100 | half of a round trip of 20 to 200 ms |
| feed: the wire, and the check | 2 | 2 | |
| for other feeds' proofs | 52 | 105 | 100 proofs share the builder's line. Their 500 ms of folding fits in that time on 8 cores |
| the export's last fold | 11 | 11 | two inputs: the last proof, and all the rest |
| for its copy's turn, and the wire | 32 | 64 | 39 copies of a proof and 250 bodies of 300 bytes are 8 MB |
| export: the lab's delay | 55 | 100 | |
| the far builder's check | 1 | 1 | |
| **the wait** | **473** | | with the five varying phases drawn evenly and apart: **p50 0.95 tick, p90 1.35, p99 1.54** |

Slots and copies that are ordered by distance, as they are, can take some of the two lines' time off that p99. With no time for lines or provers at all, it is 1.27.

| a block of 200,000 items | least | how |
| --- | --- | --- |
| gossip | 130 ms | 4 MB on the line, and the longest way |
| two rounds of votes | 142 ms | twice the 70 ms within which two thirds of the builders lie, and two syncs |
| dealing | 1.04 s | 130 MB on the line. Exports take 16 MB/s of that line too, which makes it 1.2 s |

## On one machine

All are real processes on 4 cores, once each unless said. None has a line that fills, or a host that steals.

**Planted delays.** `TestAPlantedDelayIsBlamedOnItsHop` has 8 relays and 2 builders. Tests on made-up traces plant a delay in each of 41 phases in turn.

| planted | the slow pairs were blamed on |
| --- | --- |
| one relay's syncs take 600 ms longer | `relay: sync`, all of them |
| one builder sleeps 900 ms in each check | `its builder: check, off its core`, all of them |
| one builder's links give nothing for 900 ms in every 3 s | the wire, 77%; other feeds' proofs, 20% |

**A small healthy network:** 24 relays, 4 builders, 60 items a second, the `rated` prover. The p99 was 1.55 around blocks, and 1.50 between.
The mean pair waited 432 ms: 250 for the closing, 77 for distance, 43 computing, and 38 for a core, on a machine that was 77% busy.

**Blocks of the full size:** 16 relays, 2 builders, 19,000 items a second in bundles, the `free` prover. Each relay feeds both builders, so no export is on the path.
No pair was slow. The p99 around blocks and between them was 1.42 and 1.20 in one run, which also took profiles, and 1.18 and 1.16 in another. In the second:

| ms since the proposal was ready | began, p50 | ended, p50 | last |
| --- | --- | --- | --- |
| vetting | 30 | 165 | 342 |
| decided and applied | 437 | 471 | 624 |
| dealing | 559 | 2,480 | 2,752 |
| relays sync their pieces | 1,393 | 1,573 | 2,816 |
| relays sync the notice | 3,079 | 3,083 | 3,554 |
| nodes sync the witnessed height | 4,158 | 4,164 | 4,615 |

So a block's work lasts three to five seconds, which is the length of the rise at full size. In the first run, relays' loops were in long steps for a fifth of the time just after the notice, and again after the witnessed height.
Each of those relays has 250 times the items of one at full size, so that proves nothing. One machine does not show the rise.

## At full size

Real processes at 7162a09d, on 160 rented machines of 8 cores as they came, with the `rated` prover: 4,000 relays, 40 builders and 20,000 items a second. Each scenario ran once, and 99.0% of the pairs were traced.
Hosts stole 7.6% of the mean machine, and up to 49%, so the run with 10 s blocks is void. Nothing is apart in any figure here. Every table is in results/where-the-time-goes-[10s](results/where-the-time-goes-10s.txt) and [-1s](results/where-the-time-goes-1s.txt).

### The table

`sharded-10s.toml`, in ms. *Least* is the mean that is counted above. The last three columns are of the machines' own means in that phase.

| phase | least | mean | the median machine | 90% of them | the last |
| --- | --- | --- | --- | --- | --- |
| upload, check, sync | 3 | 12 | 8 | 20 | 74 |
| for the closing | 250 | 251 | 248 | 261 | 318 |
| the relay's fold | 11 | 61 | 54 | 80 | 176 |
| feed: the lab's delay | 55 | 54 | 54 | 61 | 76 |
| feed: the wire, and the check | 2 | 16 | 11 | 22 | 108 |
| for other feeds' proofs, a missed slot, and the cut | 52 | 55 | 55 | 65 | 72 |
| the export's folds | 11 | 108 | 104 | 130 | 251 |
| for its copy's turn, and the wire | 32 | 38 | 36 | 43 | 100 |
| export: the lab's delay | 55 | 53 | 54 | 59 | 63 |
| the far builder's check, and the lab's stream | 1 | 7 | 5 | 9 | 44 |
| another way: a patch, or the mesh | 0 | 6 | 5 | 9 | 17 |
| **the wait** | **473** | **660** | | | |

The machines' columns add up the parts of a phase, so they overstate a machine that is last in only some of the parts.

| from the intended send, ms | least: p50; p99 | p50 | p90 | p99 | the last |
| --- | --- | --- | --- | --- | --- |
| a pair | 475; 770 | 645 | 880 | 1,384 | 4,265 |
| an item, until half of the builders have it | | 647 | 872 | 1,346 | 3,800 |
| until nine tenths have it | | 668 | 901 | 1,383 | 3,809 |
| until the last has it | | 754 | 1,249 | 2,285 | 4,265 |

So the median is 1.4 times the least, and the p99 1.8 times. The aim for the p99 is 1,000.

| the mean pair, ms | computing | sending | on disk | waiting for a core, a worker or the loop | distance | the schedule | other nodes | the lab |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| around blocks | 123 | 51 | 5 | 66 | 107 | 270 | 45 | 4 |
| between blocks | 123 | 47 | 5 | 48 | 107 | 268 | 41 | 4 |

| % of a machine's time: the median machine; 90%; the highest | computing in nodes | in the kernel | stolen | idle | some thread waits for a core | disk busy | MB/s in; out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a builder's | 28; 29; 31 | 12; 14; 15 | 7; 16; 49 | 53; 59; 62 | 12; 18; 39 | 6; 10; 21 | 50; 38 |
| one of 33 relays | 44; 47; 53 | 19; 20; 25 | 5; 20; 44 | 30; 34; 38 | 42; 48; 63 | 14; 23; 41 | 48; 53 |

**Why the last were last: slower machines.** No machine had a fault, and only one had more work. The twelve machines at which the most slow pairs lost their time had 16 to 49% stolen. One builder's, with 49%, has 15% of all slow pairs.

### The answer

**There are two tails, and the blocks make only one.**

1. **Relays' folds wait for a core, all the time.** That, and the late closings which follow, is 68% of the slow pairs between blocks and 36% around them. Over three quarters of these were at a machine that was losing a fifth of its time.
   It hardly moves with the block. A relays' machine has a thread waiting for a core 42% of the time, though it is 30% idle, so the work comes in bunches. Two thirds of those pairs then miss their slot, which turns 290 ms into a tick.
   This tail alone keeps the p99 at 2.3 to 2.6 between blocks on these machines. The cure is less work at relays, and a cheaper missed slot.
2. **A block's cost falls on the builders, in the two seconds after the proposal.** Slow pairs go from 2.4% to 11%, and the p99 from 2.4 to 3.3. The rise begins with gossip and vetting, before any deal.

| s after the proposal | what the mean builder does | where slow pairs lose their time, beyond the usual |
| --- | --- | --- |
| 0.25 to 1.25 | It vets 200,000 items, and collects garbage. Its idle time falls from 54% to 30%. | its folds are off their cores, or wait for a worker |
| 0.5 to 1.5 | It takes in up to 140 MB/s for the usual 44, and sends 141 for 19. Retransmissions go from 5 a second to 130. | exports and feeds on the wire, by about 500 and 230 ms |
| 1.25 to 1.5 | It applies the block. | both builders' loops; seven in ten of those waits are in a collection |
| 1.5 to 2.25 | It deals, at 80 MB/s. | segments wait for a later export or a patch, or come by the mesh |
| 2.25 to 3.5 | It goes on dealing. | little: slow pairs are back to 4 to 6% |

- **Consensus's gossip is the burst on the wire.** A builder took in up to 43 copies of what was decided, and 52 with 1 s blocks. The flood peaks half a second after every builder has the proposal, so most of it is parts that nobody needs any more, and votes.
- **The pieces are a small part.** Their syncs are blamed for under 1% of the slow pairs. While they flow alone, exports lose time on the wire a quarter to a third as often as at the flood's peak.
- **The collector stops a builder's loop when a thread has lost its core,** and hardly otherwise. A block sets it off at every builder at once, by [allocating 1.1 GB](#what-a-block-computes-and-allocates).
- **Segments miss their export because senders [pause for the flood](#why-segments-miss-their-export), a second too late.** It is 9% of the slow pairs around blocks, and loses 560 ms.

**In the mean, the gap is folding.** The relay's fold and the export's folds take 169 ms, where 22 would do if all but the last input had been folded beforehand. That is four fifths of the distance from the least.

### The time to `final`

Medians and p99s in ms, at the wallets of 18,778 items, all of which heard it.

| stage | 10 s blocks | 1 s blocks |
| --- | --- | --- |
| sent, to covered at half of the builders | 646; 1,336 | 674; 1,489 |
| to its batch's date | 7,481; 13,126 | 2,698; 4,342 |
| to decided | 1,277; 1,376 | 402; 670 |
| to witnessed at a builder | 3,511; 3,598 | 1,609; 1,724 |
| to the wallet | 1,094; 1,437 | 1,118; 1,474 |
| **all** | **13,946; 19,738** | **6,547; 8,494** |

With 1 s blocks the longest stage is the wait for a batch. Blocks came 1.4 s apart, and not 1 s. With 10 s blocks they came 10.8 s apart, [for the same reason](#why-blocks-come-late).
The deal takes 2.0 s with 10 s blocks and 0.24 s with 1 s blocks, and relays now hear of the batch only after it. No control ran, so what that order costs here is not measured.

## What a block costs

Of the trials below, only the last is in the product. [What a block costs now](a-cheap-block.md) has a page of its own. [One patch](results/block-cost-trials.patch) has the switches and the counters of these trials, chosen by the variable `TRIAL`. Each trial ran once.

### Why segments miss their export

The cause is [`Peer.Pause`](full-lines.md), which spares a full line. One beat that waited 150 ms, and longer than the beat before, makes a sender leave out its next proof.
Consensus's flood holds up beats for about half a second. The sender learns that from the echo in the peer's next beat, and acts at its own next export. So it withholds a proof about a second later, from a line that is free again.
At full size the flood ran from 0.5 to 1.5 s, and segments missed their export from 1.5 to 2.25 s. That the block was applied in between is a coincidence.

- **For a later export or a patch:** a builder withheld its export (`exchange.serve`). The trace blames the sender, whose own machine may be well, so this does not go with stolen time.
- **For a later proof:** a relay withheld its proof from its builder (`Publisher.offer`).
- **For the mesh, with no direct way** is probably the same pause, when the mesh came first. No trial separated it.

`Pause` has a guard: if most links show a queue, nobody is singled out. But a builder's hundred feeds outvote its 39 builders, so the guard fails in the flood.

These are simulated: the first 24 s of `sharded-10s.toml` on 160 machines of 8 cores, with two blocks under load. The simulator's flood begins as a block is applied. All four runs are void, with 28 or 29% of the pairs apart.
Waits are in ticks, of the pairs that were judged. The second block came at about 16 s.

| each by itself | exports paused | feeds' proofs paused | pairs over 2 ticks | p99 | p99 of seconds 17; 19; 21 | p99 with nothing apart |
| --- | --- | --- | --- | --- | --- | --- |
| unchanged | 781 | 71 | 9.1% | 2.83 | 3.51; 3.22; 2.84 | 4.64 |
| nobody pauses | 0 | 0 | 6.9% | 2.59 | 2.72; 3.11; 2.31 | 4.50 |
| a builder's guard counts only builders | 296 | 71 | 6.7% | 2.59 | 3.17; 2.31; 2.16 | 4.58 |
| **the flood takes no line and no CPU** | **3** | **1** | **2.9%** | **2.21** | 2.41; 2.25; 2.16 | 4.47 |

Unchanged, 738 of the 781 copies were withheld from 1 to 2 s after the flood began. 604 were withheld for a single late beat, and 539 by a builder that withheld the same export from 15 or more.
With pauses the median was still 1.5 ticks six seconds after the block, and without them 1.39. We did not find what lingers.

**A held loop does the same,** since a beat is timed when the loop takes it. On real processes, with 32 relays, 8 builders and the `free` prover, two builders' loops slept 300 ms at each block of 5 s.
Then 63 exports and 45 feeds' proofs were paused in 50 s, against 3 and 1 with no sleep. The longest wait for a later export was 512 ms, against 114 with no sleep, and 213 with the sleep and no pauses.
The p99 did not move with the pauses (1.65 ticks with them, 1.67 without). So small a network has other quick ways.

**The pause can't just go.** These are the violations in simulated runs on thin lines, for seeds 1 to 4.

| | `a-builder-too-thin-for-the-exports` | `a-heal-fills-thin-lines` |
| --- | --- | --- |
| unchanged | 0, 0, 1, 0 | 0, 0, 0, 0 |
| nobody pauses | 82, 116, 76, 92 | 14, 36, 139, 0 |
| [only after two late beats, or one that waited a tick](results/pause-after-two-beats.patch); not run at full size | 4, 2, 1, 0 | 0, 0, 0, 0 |
| a builder's guard counts only builders | 0, 2, 1, 0 | 0, 0, 0, 0 |

So send a block once: that removes the pauses, and nearly all of the simulated rise. The guard's one line gains a third as much, and [is in the product](full-lines.md#a-pause-of-three-ticks) with the cures for two failures.

### What a block computes and allocates

These are from the profiles of three builders in the run at full size, for each 200,000 items, which are a file of 60 MB. CPU is of 4.65 such blocks at each builder, and allocation of 3.6. The last column is reasoned, and not tried.

| | CPU, ms | allocated, MB | what would do |
| --- | --- | --- | --- |
| consensus's gossip and polling | 720 | 590 | A tenth. Each byte that is sent or received is copied about four times, in encoding and decoding. |
| vetting: finding the segments | 65 | 7 | The same, but in a few calls on the loop. It makes one for each row, about 350. |
| vetting: the draft | 250 | 47 | One look in the ledger for each item is needed. |
| vetting: making the file | 140 | 67 | No buffer: write the bodies from the pool. |
| vetting: opening that file again | 190 | 54 | None, if a builder trusts its own encoder. That gives up a check. |
| vetting: writing the file | 125 | 0 | The same. |
| applying: the ledger | 105 | 21 | The same. |
| applying: dropping segments, from the pool on the loop and from the announcements | 120 | 29 | About half. Each segment's row is searched for, and its check hashed, again. |
| the index of items | 380 | 32 | The same, but later and slowly. |
| dealing | 320 | 180 | 110 MB or a kept buffer: the file is read back from the disk. |
| the disk's review, which reads a whole file every 10 s | 70 | 67 | A small buffer. |
| the rest | 125 | 34 | |
| **all** | **2,600** | **1,130** | |

All else at a builder allocates 115 MB/s, a quarter of it peers' proofs. Its live heap is 630 MB, and its budget 1,300. So a block's garbage can't fit, and every builder collects within the same second. The collector takes 530 ms of CPU from one block to the next.

**The fall in idle time is as much the flood as the vetting.** From 0.25 to 1.25 s, user time rises by 10 points of the machine, and the kernel's by as much. Vetting is 0.77 core-seconds, or 10 points.
Vetting and the collector each spread over all the cores, beside the export's folds.

### Does the collector hold up the loop?

Not by its work: in the profiles, the loop spent under 20 ms helping it, in 180 s. But each cycle stops all threads twice, and **a stop lasts until the slowest thread has come to it.**
On real processes, a call on the loop was due every 5 ms, and we timed how late it ran.

| 4 small builders, and a collection every 2 s | cycles | those in which the loop waited over 50 ms | such waits outside a cycle |
| --- | --- | --- | --- |
| healthy | 75 | 0 | 0 |
| one idle thread is frozen for 100 ms in every 200, as if its core were stolen | 74 | 19 | 1 |

Those waits were as long as the cycle's first stop, by the runtime's own count. So the collector turns one thread's loss into the whole builder's.
The run at full size agrees. Between blocks, 65% of the far builder's slow waits for its loop were in a collection, but only 18% of the slow folds, though both were all at robbed machines. Around blocks it was 78% and 35%. No stop was timed there.

With blocks of 200,000 items, on 16 relays and 2 builders, we also moved the collection to 6 s after each block. Each builder held 1.5 million extra objects, for the segments that so few relays don't make.
Each row is of eight windows of 2 s. The 4 cores were overloaded, and both runs missed their bounds on time, so this is rough.

| the loop's longest wait, ms | the median window | the worst |
| --- | --- | --- |
| neither | 21 | 41 |
| a collection alone | 19 | 61 |
| a block alone | 57 | 151 |
| both, as the product has it | 95 | 318 |

So a block holds up the loop by itself, and a collection beside it makes that about twice as long. To move the collection needs room for all of a block's garbage, so allocate less first. Gossip is half of it.

### Why blocks come late

`untilNextBlock` counts the interval from the last block's date, and only then does the proposer begin. But a block is dated for when its making should end. So every interval has one making added to it.

| the making, ms | choosing segments | the fold | allowed for the draft | all |
| --- | --- | --- | --- | --- |
| 10 s blocks | 290 | 400, by subtraction | 150 | 840 |
| 1 s blocks | about 25 of CPU | about 320 | 20 | 400 |

To begin early by the draft's allowance alone would gain 150 of the 840 ms, and 20 of the 400. The product now counts the interval from when the last block was due, and takes off half an interval at most.
On real processes, with 4 builders, 1 s blocks and 350 ms planted in the making, blocks came 1,350 ms apart without it and 1,000 with it. It has not been run with faults.

## Wrong guesses

- **That dropping a block's segments makes others miss their export.** The simulator drops them too, and with no flood it pauses 3 exports in place of 781.
- **That the path which an item took says why it was late.** When another way overtakes a stalled link, that link is on no path.
  The tables now follow the direct way of a pair that came by the mesh, as far as that way had come.
- **That the longest phase is the cause.** A third of the pairs behind a stalled wire were blamed on the wait for other feeds. A proof that is 120 ms late loses a whole tick to a missed slot. Both now pass the blame on.
- **That the pieces, or relays' work on a block, make the rise.** It is at builders, and is half over when the first piece arrives.
- **That a block ends with its pieces.** The notice and the witnessed height bring relays more work, up to two seconds later.
- **That a covering with no known cause came by the mesh.** A builder whose trace was missing made all its exports look so. Such pairs are now left out, and counted.
