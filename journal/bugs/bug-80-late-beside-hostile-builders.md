# Bug 80: items are late beside hostile builders (open in part)

**Found by** the review at 2efa78f.

**How it shows.** Beside hostile builders, items can be late at honest ones, most of all when messages are slow. `scenarios/open/late-beside-censoring-builders.toml` shows it.

**One cause.** A censored feed's segment reaches a few honest builders through the mesh, and those that get it after one hop export it in its builder's place. But one hop was judged by a fixed age. Under a delay nobody stood in, and a Have and a Want cost two more crossings.
Several seeds that were put down to this bug are [bug 81](bug-81-censored-all-round.md).

**Fix.** The age grows with the delay that the median builder's Beats show. On six seeds of that scenario, late pairs fell from 1,800 to 552. The worst did not improve: 7.7 to 9.0 ticks before, and 7.7 to 10.2 after.
Later, under a delay of over 0.3 tick, any builder that gets a stray's fresh segment came to export it. Late pairs on those seeds fell from 540 to 117, and one seed has none.

**Test.** `scenarios/regressions/no-stand-in-under-a-delay.toml`, whose worst pair went from 8.6 ticks to 3.7. Of seven layouts of it, one passed before, and four do.

**Cost.** Under a delay more builders export the same segment, within the room that an export already has for others' segments.

**Tried, and not kept.**

- Asking every builder that has a cell at once. That mended one more seed of eight (`traitors` 9020974), and saved the scenario one late pair. It multiplies patches just when builders are under attack.
- Leaving no builder under a delay, when vouchers are always overdue: 1,008 late pairs on the six seeds.
- Doubting both of a relay's builders early, as bug 81 now does for an only one: 20 late pairs on the first seed, and not 127. But it hangs up on honest builders, and made `a-delay-teaches-a-wrong-time` and `seed-3000803-paused-relay-leaves` late.

**What is left.** The first seed's worst pair takes 6.5 ticks. In a pair that we traced earlier, the delay began while the segment was on its way, and the builder then needed a Have, a Want and an Export of half a second each.

**Attacked** by someone who did not write it, who ran the six seeds on the code before and after, and got the same figures. Every seed has under half as many late pairs. The worst pair is later on four seeds, by 0.1 to 1.6 ticks, and none is uncovered. The fix stays.

**Left to try.** When a delay begins, export again the strays' segments of the last few ticks.

**Rarer again** with [deputies](../short-critical-path.md): 1 seed of 15, at 6.14 ticks. The scenario has that seed, and its last is a regression.

**Tried, with no effect:** when a delay begins, a builder sends the others its strays' fresh segments unasked. The scenario still has 6 late pairs, the worst at 6.14 ticks. We did not trace why.

**With the quiet mesh,** full-size attacks in the simulator have had 0 to 2 late pairs, at up to 6.43 ticks: see [its page](../quiet-mesh.md#figures) and [its review](../reviews/review-of-exports-and-the-quiet-mesh.md). No smaller scenario shows that, and it is not traced.
