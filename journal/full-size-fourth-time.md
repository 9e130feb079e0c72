# Full size on real machines, a fourth time

## The questions

1. Does `sharded` meet the `fast` column on 160 machines as they come? The control is 049a39c, the commit before aligning.
2. Do `sharded-faults`, `sharded-hostile-builders` and `sharded-hostile` keep the five promises there? [Last time](full-size-third-time.md) each broke promise 3.
3. On 128 shared machines, over its whole minute, does `sharded` leave no pair uncovered, with no more late pairs or refusals than ca3703d? [Runs of 22 s](starved-machines.md) did not.

The simulator and a quarter have both passed what the full size failed, so only that answers. The plan is seven runs on one set of machines, each with 45 s between the nodes' start and the load. Every one will be published.

## The answers

[The figures](figures-at-77616a83.md#full-size-on-real-machines) are of 8a60a6c. No machine was picked or tuned, and no run was repeated.

1. **No.** The judged p99 was 1.99 ticks, and the control's 2.76. But 21% of the pairs were apart, and short machines broke a shortage's terms. One answer took 2.011 s, and [53 logged items were overtaken](bugs/bug-535-a-logged-item-is-overtaken.md).
2. **No.** They had 742, 327 and 5,385 late pairs, beside those at short machines. Last time they had 1, 14 and 49,542. Under the two attacks, 1,687 and 36 items were included over two blocks late, where none and one had been. We did not trace that.
3. **No.** It had 195,683 late pairs, of which 4,436 at short machines were never covered. ca3703d had 34,691, and covered all. Refusals and `unconfirmed` answers together were 28,266, against 29,404.
   Hosts stole 0.66 core from the mean machine in both runs, so this comparison is fair. A builder took 2.15 cores against 1.64.

These machines lost 0.83 to 0.95 core each in the first five runs, where the last set lost 0.53. So we can't tell how much of the change since then is the code's.
A healthy builder's folds rose from 1.35 cores to 1.61, and the control's from 0.65 to 0.76. Relays that [rest](starved-machines.md) may be part of that.

## What went wrong in the lab

- **Two runs began with a launch that had not ended.** We left 142 s from one start to the next, and starved machines took up to 40 s longer than the rest to finish a run. In the control, 34 relays then started late.
  In the run with faults, one builder's machine could not reach the first host, and the builder was not ready at the start; nodes of the run before were still dialled, too. Batch 1 came 10 s into the load, and was final at 51 s.
  So neither run's `unconfirmed` share says much of the code. Leave 190 s next time.
- The runs cost 483 core-hours, of which about 68 were four idle minutes before the machines were given back.
