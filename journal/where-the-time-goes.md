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
Each of those relays has 250 times the items of one at full size, so that proves nothing. **One machine does not show the rise, and the question stays open until the run at full size.**

## Wrong guesses

- **That the path which an item took says why it was late.** When another way overtakes a stalled link, that link is on no path.
  The tables now follow the direct way of a pair that came by the mesh, as far as that way had come.
- **That the longest phase is the cause.** A third of the pairs behind a stalled wire were blamed on the wait for other feeds. A proof that is 120 ms late loses a whole tick to a missed slot. Both now pass the blame on.
- **That a block ends with its pieces.** The notice and the witnessed height bring relays more work, up to two seconds later.
- **That a covering with no known cause came by the mesh.** A builder whose trace was missing made all its exports look so. Such pairs are now left out, and counted.
