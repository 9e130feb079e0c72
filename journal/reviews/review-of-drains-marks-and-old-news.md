# Review: drains, the marks of bug 576, and old news

An independent test of three changes to the outside check, and of the fixes of bugs 962, 1060 and 1052. The control is 73a4f2b. The machine was crowded. All are to be kept.

## Bug 962 (1c26b55c) costs more expiries than its page says

It lets items be accepted, and expire, that the control refused. "Before" is the control on real processes. In the simulator it is today's code with the old rule, which matched the control in the six runs that were compared.

| fault | runs | expired, before and after | `relay_busy`, before and after |
| --- | --- | --- | --- |
| four cuts of 22 s, lives of 12 s, real processes | 1 | 204, 214 | 55, 0 |
| the same, simulated | 20 | 4,214, 4,246 | 237, 0 |
| thin lines, blocks of 4 s, 2 Mbit/s, simulated | 20 | **690, 821** | 9,632, 9,071 |
| the same at 3 Mbit/s | 10 | **337, 403** | 4,964, 4,759 |
| blocks of 2 s (the default) at 2 and 4 Mbit/s, and of 10 s at 2 | 40 | the same | the same |

The thin lines are those of all 4 builders, from 4 s to 38 s, with 12 relays in 2 shards. Beside 100 long-lived items a second, 30 come from 8 s on that live an interval and 6 to 10 s.
With blocks of 4 s, 12 runs of 30 had more expiries and 2 had fewer. The worst went from 26 to 59, and from 27 to 60.
The likely cause, by reading: old news counts only if fresh news follows within 7 ticks, which is less than that interval. So a true lag shows a block later.

On real processes that case showed nothing. With the `free` prover, neither binary refused any item, and nearly all the short lives expired: 620 and 634 with the control, 620 and 643 with the fix. That was not traced.

**Verdict: keep, and record the cost.** In a cut each side owes acceptance, and most of what the old rule refused would have been included. In a shortage both rules lose items (bug 73), and no audit of the table's runs found a false answer.
But with blocks of 4 s, that loss is a fifth larger. A wait for fresh news of at least a block interval was not tried.

## The outside check

- **47fe17bb, only read: as strict.** No judge changed. The forgery gains a start, without which its doubt belongs to another check. Two things are no longer played: a drain in a relay's first 120 s, and the `roster` timetable's faults on young founders.
- **5efb87bf and bfd9a65a: looser, within bounds.** Two scripts now excuse 10 and 30 answers of `undecided`, of any age, for items of lost batches. Bug 19's 10 remain beside them, and a doubt of over 40 ticks used to fail. The cap of 30 follows the rule in `known.py`.
- **The marks hid no wrong answer.** One run of `every-copy-of-a-batch-is-lost` showed the doubt once, on cores too busy for a verdict on timing. In its record, that item's `undecided` answers were forged in seven ways: `expired` (final or not), `lost`, `covered`, final, a wrong height and a wrong expiry. Each failed the script.
- **By reading, one gap.** The same kind of miss also names an early `undecided` of an item that is only presumed to be in a lost batch. If later batches left it out, row 11 still fails these two scripts. The lost batches still count under row 28.

`test_marks.py` passes. It tests the caps, and not which misses the judge gives that name.

## Bugs 1060 and 1052

- **1060 (042d3b40).** Its scenario fails with the control and passes now, in the simulator. By reading, pulls are kept only until the first keys, and after each link's limit. It was not aimed at on real processes.
- **1052 (9574c221), only read,** but for its package's tests. The same items are accepted, and some rejections become 503. The property test gained an assertion and lost none. No test names the new refusal at a relay.
  `RulesOut` still takes the relay's present for the next batch's date, as before. So within seconds of a boundary, it may reject what a later date leaves open.
