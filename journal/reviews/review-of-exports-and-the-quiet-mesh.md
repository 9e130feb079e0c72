# Review of exports, the quiet mesh, and the stand-in's price

By a model that wrote none of [latecomers](../latecomers.md), [leaving a slow builder](../leaving-a-slow-builder.md), [the quiet mesh](../quiet-mesh.md) or [the cheaper wakes](../what-a-wake-costs.md). It wrote the two fixes below, and nobody else has reviewed those.
Simulated figures are of [heats](../latecomers.md), one run each.

## Broke, and mended: a stall passed for a full line

At full size on real machines, 12% of the slow pairs around blocks waited "for a later export or a patch", mostly at senders that were not robbed. A third of those had missed their slots, so that phase is their forwarding.
The rest peaked half a second after robbed builders' loops had stalled. A builder that has stalled beats with old echoes, which look like a full line. Its peers then hold back an export, a tick after the stall is over, and the trace blames them.
It said that it was `starved` only if the stall happened to meet its one probe in the tick. Now any wake that is 0.2 tick late has it say so.

We planted stalls of 150 ms on average, about one a second, in the loop of one builder of ten that also lost 45% of its time.

| a quarter, simulated | exports paused | pairs over 2 ticks, blamed on that builder as the receiver | p99, nothing apart |
| --- | --- | --- | --- |
| before | 17 | 0.66% | 2.27 |
| `starved` while its folds show it robbed | 10 | 0.47% | 2.22 |
| `starved` for 8 ticks after a slow probe | 12 | 0.52% | 2.24 |
| the sender waits for a second such beat | 5 | 0.40% | 2.20 |
| **`starved` after a late wake** | **0** | **0.27%** | **2.16** |

To wait for a second beat also made an item late in `a-builder-too-thin-for-the-exports`. The real run kept no count of pauses, so their share of it is inferred from the timing.

## Broke, and not mended: exports for a builder that is not heard

A stall of 0.7 s or more can leave a builder unheard. It is then sent no export, and none is made up, so it must ask for each segment. [A patch](../results/exports-for-the-unheard.patch) makes up the last three, and has a test that shows the fault.
Over 15 seeds of `builders-on-thin-uplinks`, it takes the missed pairs from 318 to 152. But that file's own seed then has three `unconfirmed` answers, which the mark of [bug 841](../bugs/bug-841-builders-on-thin-uplinks.md) does not allow. So does 1 seed of the 15 without the patch, and 2 with it.
To land the patch would take a wider mark, so it is not landed. A builder that is three ticks behind with its reading is still paused for, by design.

## Broke, and mended: a resting relay under a censoring builder

The late pairs in half-size heats of `sharded-hostile-builders` are real, and need no planted stalls. We traced two late items. Each was at a relay that took itself for starved, and so offered three proofs of four only to builders. Its own builder was a censor.
A relay stopped resting only while a segment was overdue, at 3.25 ticks. The mesh brought the vouchers just before then, so it rested again. That rule is old. We suppose that more relays rest now that they learn their price from CPU time, and that a stall counts for more in a short fold.
Now a relay does not rest for 8 ticks after a segment has lacked its vouchers for 1.5.

| half size, simulated | late pairs: before; after | the worst judged pair: before; after |
| --- | --- | --- |
| with planted stalls | 46; 0 (with 20 ticks for 8) | 6.90; 5.47 |
| the same, another seed | 37; 0 | 7.28; 5.80 |
| with none, where all late pairs are at short machines | 804; 0 (with 20 ticks for 8) | 5.41; 4.85 |

A healthy quarter, in which a tenth of the pairs were from machines that lost half of their time, ended exactly as before. That was before relays told a robbed machine by late wakes, which has more of them rest.
On such a machine the rule costs a relay whose vouchers are late one more input in a tick, and its proofs to its peers. That is not measured.

## Still open: the quiet mesh under attack

The first 9 s of `sharded-hostile-builders`, simulated at full size with `quiet_mesh`, had 1 late pair before that fix, at 6.05 ticks, and none after it, where the worst took 5.82. At short machines 30 and 73 more were late. Both runs are void.
That is no cure. In each, the worst item came first to a hostile builder, reached the median builder within 1.8 s, and a few others after about 3 s. We did not trace it, and count it under [bug 80](../bugs/bug-80-late-beside-hostile-builders.md), whose row now says so.

## Held, on real processes

208 relays and 4 builders on one machine, with the `free` prover and ticks of 1 s, so that each relay has one builder. One builder was stopped for 350 ms in each 400, for about half a minute.

| meanwhile | result |
| --- | --- |
| another builder was paused for 5 s and killed for 5 s, and then the slow one was killed | All five promises held. 5,365 items were accepted and included. |
| the quiet mesh, and a builder that censors and so forwards nothing; then the slow one was killed | All five held, and 5,571 were accepted and included. The run failed one bound: 1 request of 961 ended `unconfirmed`, with two builders of four unfit and the machine full. |

Some builder went from 52 feeds to 96 in each run. We did not separate the feeds that moved from those that fled a dead builder.
A builder that falsely claims room was only read: it gets no feed that the layout would not give it at the other's death, and a feed whose vouchers fail tries another.
So were the three relays over 1.9 MB/s. A relay's pieces come by the layout and not by its links, so a move adds none. The 10 s in question held the end of one block's dealing and the start of the next.

## The prover is no cheaper

Eight threads on four busy cores, with `rated` and one of Go's processors. Each operation's time is from the kernel's `schedstat`, and the process's from `getrusage`.

| CPU time over price | operations | the least | the mean | the whole process |
| --- | --- | --- | --- | --- |
| a check | 400 | 1.013 | 1.050 | 1.074 |
| a fold of one input | 80 | 1.004 | 1.013 | 1.039 |
| of four | 80 | 1.001 | 1.004 | 1.013 |
| of one, at idle priority | 80 | 1.003 | 1.018 | 1.065 |

The profiles' prices are unchanged. The only test of this was of checks, which never leave Go's scheduler, so we added `TestFoldsArePaidInCPUTimeHoweverTheyAreScheduled`.
`TestAQuickUploadHasTheSameBytesAsAWallets` is unchanged, and passes for every defect and for bundles. The clients' signing was never a node's cost, but it did take cores on the relays' machines, so runs before and after differ by that.
**Verdict: within the rule.** The filler touches 1 KB where it touched 16, so it may disturb its neighbours' caches less. That is not measured, and neither filler is like a real prover in this.
If a thread lost its core for a whole leisure just before it lowered its priority, the fold would stay at idle priority to its end. That was only read, and would cost time alone.

## Changed tests

| test | verdict |
| --- | --- |
| `TestTheExportsThatABuilderHasMissedComeWithTheNext` | Stricter: two missed, and three. |
| `TestABuilderPausesOnlyForAQueueThatNeitherMostBuildersNorMostLinksShow` | Stricter: one more case. |
| `TestAnItemWaitsForOneOtherInputAndATickHasNoMoreInAll` | Stricter: one input for two. |
| `TestFeedsLeaveASlowBuilderAndComeBack` | Stricter in three checks. **Looser** in two: the return has 16 more ticks, and others may go on exporting for 10 ticks and not 5. More feeds now leave, and come back one a tick, and a second export of a segment delays none. It stays. |
| the mask on `Hurry` in the codec's test | As strict: a new field, held to its range. |
| `TestASpendYieldsForItsLeisureAndNoLonger`, under the `realtime` tag | As strict, but it runs only in that tier, and tests the yielding only with the right to raise a priority. |
