# Full size on real machines, a third time

## The questions

1. With [a shorter critical path](short-critical-path.md), does `sharded` meet the waits of the `fast` column on 160 machines as they come? The control is 049a39c, the commit before aligning.
2. Do `sharded-hostile`, `sharded-faults` and `sharded-hostile-builders` keep the five promises there? [Last time](one-second-on-real-machines.md) each broke promise 3.
3. On 128 machines, which builders share with relays, does `sharded` leave no pair uncovered, with no more late pairs or refusals than ca3703d beside it?

A quarter of the network has run, but it has 9 exports into a builder where the target has 39, and it flattered us before. The simulator has passed runs that real machines failed. Only the full size answers.

The plan is eight runs on one set of machines, in this order, and every one will be published. On 160, with `--target fast`: `sharded`, its control, hostile relays, faults, hostile builders.
On the first 128, with the default target: `sharded`, ca3703d, `sharded`.

## The answers

1. **As judged, yes, but the run is void.** The p99 was 1.82 ticks, and the control's 2.60. With nothing apart it was 2.17, which is over the bound of 2.
2. **No.** Each broke promise 3, by 49,542 pairs, 1 and 14. Promises 1, 2, 4 and 5 held in all.
3. **Not known.** We lost the three reports.

No machine was picked or tuned, and no run was repeated. All but the control are 545bcbc. The eight runs cost 462 core-hours. Misses are in bold.

| | [sharded](results/sharded-fast-3.json) | [the control](results/sharded-fast-control-2.json) | [hostile relays](results/sharded-hostile-fast-2.json) | [faults](results/sharded-faults-fast-2.json) | [hostile builders](results/sharded-hostile-builders-fast-2.json) |
| --- | --- | --- | --- | --- | --- |
| verdict | void | void | void | void | void |
| machines short at some time | 57 | 58 | 62 | 52 | 56 |
| pairs apart for that | **12.0%** | **13.3%** | **11.1%** | **12.5%** | 8.1% |
| bound on the wait's p99, ticks | 2 | 2 | 3.5 | 2.5 | 3.5 |
| wait, p50 | 1.19 | 1.67 | 1.28 | 1.18 | 1.35 |
| p99 | 1.82 | **2.60** | 2.30 | 2.14 | 2.79 |
| p99 with nothing apart | 2.17 | 2.66 | 2.73 | 2.41 | 2.90 |
| p99 of the worst 10 s | 1.91 | 2.63 | 4.62 | 3.04 | 3.17 |
| worst | 3.91 | 3.91 | **10.13** | **6.04** | **6.28** |
| pairs later than six ticks | 0 | 0 | **49,542** | **1** | **14** |
| more at short machines | 1,671 | 1 | 8,928 | 221 | 583 |
| judged pairs never covered | 0 | 0 | 0 | 0 | 0 |
| shortages with over 1% late | 0 | 0 | **1** | 0 | 0 |
| builders not ready, with no excuse | 0 | 0 | **2** | 0 | 0 |
| `logged`, p50 / p99, ms | 5 / 27 | 5 / 25 | 6 / 27 | 5 / 25 | 5 / 24 |
| `replicated`, likewise | 700 / 1,013 | 942 / **1,394** | 749 / 1,166 | 717 / **never** | 806 / 1,537 |
| `unconfirmed` | 0.000% | 0.001% | 0.013% | **2.86%** | 0.078% |
| the same, outside repair | 0.000% | 0.002% | 0.019% | 0.000% | 0.041% |
| `unconfirmed` answers, with nothing apart | 1,140 | 659 | 19,810 | 15,533 | 3,856 |
| refused, as judged | 0.000% | 0.001% | 0.000% | 0.008% | 0.000% |
| items refused, with nothing apart | 4,004 | 1,054 | 32,718 | 10,628 | 667 |
| accepted | 1,196,916 | 1,199,866 | 1,168,955 | 1,041,481 | 1,140,874 |
| of those, not included | 0 | 0 | 25,619, all at hostile relays | 231, expired | 45, all at hostile relays |
| included over two blocks late | 0 | 0 | **1** | 0 | 0 |
| a relay's MB/s in, mean / worst | 1.47 / 1.81 | 1.48 / 1.87 | 1.46 / 3.18 | 1.44 / 2.09 | 1.37 / 1.98 |
| out | 1.59 / 2.35 | 1.67 / 2.49 | 1.74 / 14.3 | 1.58 / 2.97 | 1.73 / 20.5 |
| the mean relay's cores, with / without its prover | 0.124 / 0.040 | 0.127 / 0.036 | 0.124 / 0.041 | 0.124 / 0.041 | 0.125 / 0.039 |
| a relay's worst MB | 114 | 109 | 118 | 114 | 114 |
| a builder's cores, mean / worst | 2.37 / 2.70 | 1.65 / 1.98 | 2.94 / 4.11 | 2.47 / 3.70 | 3.00 / 3.95 |
| of the mean, folds | 1.35 | 0.65 | 1.59 | 1.29 | 1.69 |
| its loop was busy, mean / worst | 17 / 37% | 16 / 30% | 29 / 77% | 23 / 71% | 26 / 74% |
| its worst GB | 1.54 | 1.53 | 2.31 | 1.70 | 1.57 |
| its worst MB/s in | 26.1 | 28.1 | 32.5 | 32.5 | 31.8 |

The run with hostile builders is void because, at 15 s, 9 builders were on short machines and 10 more were hostile. Cores and memory are judged only when healthy.

[Last time](one-second-on-real-machines.md) about 21% of the pairs were apart, so these machines were kinder: the control's p99 with nothing apart fell from 3.15 to 2.66 with no change of code.
Its judged p99 hardly moved, from 2.64 to 2.60. So compare the judged figures: 2.03 became 1.82, and under hostile relays 4.69 became 2.30. The simulator had said 2.02 for the healthy run, and 3.01 with faults.

## Where the misses come from

This is read from the reports, their details and one builder's profile. No cause was tested.

- **Hostile relays: builders on hosts that steal.** The p99 of a second stays under 2.5 ticks from the attack's start until 39 s. Then come three bursts: 8.4 ticks at 39 s, 4.8 at 46 s, and 6.0 at 58 s.
  The details list 9,214 late pairs. Of those, 7,507 are at builder 34, in the first burst, and 1,678 at builder 39, in the last. Their machines were about 86% busy, with 24 and 37% stolen, and the median builder had the same items in about 0.8 s.
  Each said that it was not ready only 4 or 5 s after it fell behind, at 44.2 and 61.1 s.
  The middle burst falls while builder 34 was not ready. Builder 4 then had late pairs and shed its stand-in work, so lateness may still spread.
  Builder 34 spent 52% of its CPU in the prover, and 9% in its loop. The lab's own delay line held 245 MB of its heap of 1,109. Builders counted 25,857 links as hung up, against 1,403 when healthy.
  Start with why a builder that is left six cores falls behind ([bug 73](bugs/bug-73-builders-behind-under-attack.md)).
- **Faults: the return, more than the kill.** The p99 is 2.6 ticks at the kill, 1.7 while the nodes are away, and 3.9 when 1,333 relays start at 37 s. The one late pair was accepted 22 ms before that, on a machine that was 93% busy.
  The item took 2.2 s to reach its first builder. It was 17 ms late, which is less than the clocks' error, and it counts.
- **Faults: `unconfirmed` rose from 0.75 to 2.86%,** all during repair. All 120 machines with relays had some, from 35 to 446, so slow machines don't explain it. It may be a regression.
  One guess is the new rule that a builder vouches for a segment only after the segments before it. Try that first, in the simulator.
- **Hostile builders: one item.** All 14 late pairs are item 395484, accepted 5.6 s into the attack, on a machine with 7% stolen. One builder had it in 0.6 s, and the 14 were at most 136 ms late. That points at the path around a hostile builder, and not at cores.
- **Healthy: two machines refuse nearly everything that is refused.** They gave 3,984 of the 4,064 `prover_busy` answers. The worse lost 54% of its time to its host, and 36% during the control.
  So we can't tell whether the code has a part in refusing four times as much as the control, or in 1,671 late pairs at short machines against 1.
- **Not looked into:** among hostile relays, 118 log lines say that a relay's disk lacks what it had synced. No disk was harmed, and we did not check that only hostile relays said so. The audit found no false answer.

## The three runs that we lost

The three runs on 128 machines were played and audited. The copy of their results then failed, and our script gave the machines back without checking the copy. Nobody saw a figure of theirs.

The likely cause is size. One copy may take 64 MiB, and the folder still held 55 from the first five runs. We had reckoned on 5 MB of profiles a run, and with heap profiles they took up to 15.
Only 94 core-hours were left, and a repeat needs about 185.

Next time, print each report's summary as soon as it exists, copy reports apart from profiles, and release no machine until the copy is checked.
[The runs of 54d6f77](closing-the-gap.md#all-six-runs-of-54d6f77) remain the last on 128 machines that have reports.
