# Bug 82: in a shortage, items are late and answers take over 2 s (open in part)

**Found by** the review at 2efa78f.

Four causes are mended. Each has a scenario in `scenarios/regressions`.

| scenario | cause | fix | before and after |
| --- | --- | --- | --- |
| `builders-on-thin-lines` | The first step of shedding does nothing for a line that is full inwards, and the next waited two ticks more. | While Beats queue, each tick is a step. | 2 seeds of 6 failed; none |
| `builders-short-upwards` | Only what came in was watched. | A builder times its own Beats by their echoes. If their wait has grown twice in a row on the way to most builders, it exports nothing for 40 ticks. | 6 seeds of 12 failed; none |
| `seed-3046646-starved-relays-answer-late` | A starved relay read a submission 1.7 s after it was sent, and then let it wait 1.25 s for room. | That wait counts from when the client says that it sent the item. | 122 late answers; none |
| `seed-3045076-starved-relays-are-late` | The window takes three ticks to shut, and a relay went on accepting while one fold took 1.8 s. | Items wait unaccepted while a running fold is overdue for want of CPU. | 8 seeds of 8 failed; one |

**Cost.** A fold that takes over 0.8 tick and twice its price holds up new items until it ends. A builder may go 32 s without exports after its line has cleared, while the mesh carries its feeds' items. A client whose clock is 0.1 to 2.1 s behind waits less for room, or not at all. One that doesn't say when it sent an item gains nothing.

**Tried, and failed.** A full uplink as one more reason to shed: that also gives exports a tick longer to come, when there are none, and 4 seeds of 6 failed. Taking feeds back later after each relapse: no better on the thin lines.
Muting for 8 ticks only: each return to exports fills the line again, and shows only after a round trip through its queue.

**What is left,** each with a scenario in `scenarios/open`:

- `a-builder-too-thin-for-the-exports`: the others' exports alone are more than its line carries. The targets don't call that line a shortage, since it carries the builder's feeds. Two cures were built, and neither was kept.
  *To say that it is not ready* is then a broken promise itself, and left about as many pairs late. *To decline exports,* by a flag in its Beats, and ask for what it lacks, took 117 late or uncovered pairs to 3, and left from 2 to 14 on seven other seeds.
  The queue is a second long before it can be told from a passing delay, and over two before the others' exports have stopped. That would come again whenever it tried exports, and a wrong guess would slow a healthy builder for 20 s.
  Of the first 40 seeds of the search's `wide` family, 28 and 35 failed when last run. In each, one builder has a line of 25 and 12 Mbit/s. They have not been traced.
- `a-heal-fills-thin-lines`: a heal brings a thin builder up to 19 feeds where it had 8, and it sheds them too late. **This has got worse.** Six seeds have 609 late or uncovered pairs at 24b9e9e, and 1,673 at ff4df61; all six fail on both.
  On the two seeds that we bisected, the step is 060d9ef, since which [relays try other builders](bug-99-pledges-held-back.md) while nothing is witnessed. In the trace the builder has half as many feeds again before the heal.
  Neither the larger pulls of bug 77 nor the shedding above is the cause. That fix stays, since it mends a worse bug.
- `builders-short-upwards-for-longer`: each try of exports builds a queue before it shows. Beats leave a long queue in bunches, so its growth seldom showed on most links at once, and one stood for 6 s.
  Now a wait that stays over a tick counts too, and builders return in four turns. On 14 seeds, late or uncovered pairs fell from 189 to 63. Five seeds still fail, where six did.
  The scenario's own seed went from 23 late pairs to 7, but 13 more are now never covered, since their items were included first. Its mark allows that, and so is wider than it was.
- `starved-relays-are-a-little-late`: 18 pairs of 992 are late, and 1% may be. It is the one seed of eight above.

**Attacked** by someone who did not write the first three fixes, and who found the long shortage of uplinks.

**Left to try.** Return to exports with one builder at a time. Take new feeds a few in each tick after shedding. Have a builder's operator say what its line carries, so that it need not find out by filling it.

**Since then,** with faster vouchers and [tries](../repair-budget.md), `builders-short-upwards-for-longer` passes on 8 seeds and `starved-relays-are-a-little-late` on 13. Both are in `scenarios/regressions`. Relays no longer leave their builders in either, which is the likely cause; we did not trace it. The two thin lines still fail.

**Both thin lines are mended** by [flow control for proofs](../full-lines.md), and are in `scenarios/regressions`. One seed in nine of each still has up to five late pairs, at the moment that the line fills. `scenarios/open/a-full-line-shows-late.toml` is one of those.

**Rarer, and with no mark.** After [the short critical path](../short-critical-path.md), `a-full-line-shows-late` passes, and is a regression. One other seed of 30 was late, at 6.34 ticks, and an unrelated change ended that too. Nothing that we did addresses the cause.

**A mark that does not rest on a seed.** None of seeds 1 to 45 of that scenario has a late pair now, in the simulator. So we made its lines thinner, with four seeds each:

| the two builders' lines, down and up, in Mbit/s | seeds that fail |
| --- | --- |
| 30 and 25, or 40 and 10 | none |
| 22 and 25 | all: 1.3% to 5.3% of the pairs in the shortage are late, and 1% may be |

The first seed of the last row showed the bug at 9979ce14, and no longer at 1aff0355. It is hidden and not cured: seeds 2, 3 and 5 still show it, and seed 4 does not. That first seed is now `scenarios/regressions/a-heal-fills-lines-of-22-mbit.toml`, with no mark.
`scenarios/open/a-thinner-line-fills-at-a-heal.toml` has 20 Mbit/s down, with the same seed, mark and caps. At d11e7985 seeds 1 to 4 all show the bug there, with 2.2% to 5.3% of the pairs late. With 18 none does, which is not traced.

**Tried, and failed:** a builder takes one more feed of a shard only every four ticks. That scenario breaks the same bound, simulated.

**Since** a builder [gives up its feeds sooner](../a-robbed-builders-pairs.md), `a-thinner-line-fills-at-a-heal` shows it on one seed of nine. The open file has that seed, and its first is a regression.
