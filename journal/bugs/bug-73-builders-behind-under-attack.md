# Bug 73: at full size, builders fall behind under attack (open)

**Found by** the review at 2efa78f.

**How it shows.** At full size on real machines, builders run short of cores under attack and fall behind: 121,155 pairs were late, the worst at 26 ticks. One machine can't hold that run. `scenarios/open/builders-fall-behind-under-attack.toml` shows the same symptom by giving the builders too few cores, so it may not have the whole cause.

**In the simulator,** `sharded-hostile-builders` fails too unless it is given `--machines`: a builder then has two cores, and the attack fills them. The corrections did not bring that.

| its first 30 s, one run each | pairs late, of 22.8 million | never covered | p99, in ticks | batches |
| --- | --- | --- | --- | --- |
| before this round (2efa78f) | 371,335 | 22,362 | 7.35 | 11 |
| with most of the corrections (24b9e9e) | 370,023 | 56,076 | 7.44 | 17 |
| with dials rationed, and the other corrections up to 0ffa278 | 174,138 | 11,160 | 6.02 | 13 |

No honest relay's item expired in any. More were never covered in the second, perhaps since blocks now come on time and take items that a slow builder has yet to get. We did not trace that.

**Cause.** On real machines a builder's loop waits for a core or the collector: see [real-machines.md](../real-machines.md). In the simulator the builder that we watched also had 200 to 400 handshakes a second, as relays left the hostile builders.

`TestALoopDoesNotWaitForACoreBehindItsOwnFolds`, expected to fail, shows the first: beside four of a builder's tasks on one core, steps of 50 ms wait for about 190 ms of folds. It is no builder under the full load.

**What was changed.** Relays [ration their dials](bug-95-a-storm-of-dials.md) to far builders, and dial one at a time while a builder declines their proofs. The scenario in `scenarios/open` still fails. The full run has not been repeated.

**Tried, and not kept:** folds below the loop in priority, the first cure in real-machines.md. Each of a builder's folds ran on a thread of its own, at a niceness of 10. The test's wait fell to 20 ms.
But items were no sooner. On real processes, with that scenario cut to 12 relays, 190 items/s and 18 s, and seven builders on one core, one run each:

| | pairs late in the shortage | p99 and worst wait, in ticks | the busiest loop was in a step |
| --- | --- | --- | --- |
| as it is | 97 of 7,540 | 7.04, 9.17 | 14% of the time |
| with the trial | 280 of 8,965 | 7.08, 10.27 | 11% |

An export is a fold too, and other builders wait for it. All had only three cores, and their loops were far from full, so this says little of a loop that is in a step 96% of the time.

**Left to try.** That trial at full size; fewer handshakes for hostile relays that will be turned away; and a simulator that steals cores and runs a collector.

**The versions for one machine** have 140 relays and 13 builders, and need 18 of 32 cores. They were run at 4e3668c, and gave **no verdict on time**: the host took 30% to 55% of the cores' time in the runs where that was measured.
The code from before the corrections, which had passed three of them on another machine, then failed `hostile` as badly. In every run nothing unproven was sealed, and no relay gave an item up early.

| | worst pair, in ticks | valid items refused or lost to time |
| --- | --- | --- |
| with a third of the relays killed | 10.9 | 1,425 refused |
| with hostile relays | 66.7; again, 17.8; at 2efa78f, 19.0 | 23,711 refused and 328 expired; 8,428 refused; 7,548 refused |
| with hostile builders | 44.1 | 14,958 refused |
| with those, and 3 cores for all builders | 104.6 | 9,092 refused and 665 expired |

**Since then** repair has [a budget](../repair-budget.md), and a builder's loop hears the other builders first. The scenario in `scenarios/open` still fails: its builders share one core, and the relays go on accepting.
Its mark has one more violation. A builder that is far behind now says that it is not ready unless a third are shedding, and it hears late that they are.

**With a machine for each builder,** [hostile relays still put two builders 4 s behind](../full-size-third-time.md#where-the-misses-come-from), on hosts that stole 24 and 37% of their time.

## The expiries

**How they show.** `scenarios/open/short-lives-end-while-builders-are-behind.toml` is the first scenario with a chain, and lives of 8 to 12 s. Every figure below is simulated, with 2a9c06a as the base.
With seed 1, 163 of 16,679 items expire. None does with two cores for the seven builders, or with no attack.

**Cause.** All 163 were accepted from 1 s before the shortage to 3 s after its start. The proposers at 10.3 and 12.8 s lacked them: the second held 447 ripe segments, and the next 919.
Only 20 segments with an item about to expire were held and out of a proposal's reach. So most of what expires is accepted before any voucher is overdue.

**Tried, and failed.** For the first three rows, builders told their feeds that they were shedding for want of cores. A relay took them to be behind if all its builders said so and its own vouchers were late, so that one liar could throttle nobody.

| trial | expired, with seeds 1 to 3 | refused, of about 16,600 |
| --- | --- | --- |
| none | 163, 1,056, 819 | 0 |
| It halves the relay's window. | 344, 163, 777 | 2,100 to 2,400 |
| Also, lives of under 20 ticks and an interval are refused. | 61, 410, 759 | 5,300 to 5,800 |
| Only such lives are refused, a tick sooner and for 8 ticks longer. | 56, 340, 726 | 7,000 to 7,800 |
| A relay refuses while it has four unvouched segments. | 205, 581, 647 | 3,900 to 5,500 |

None ends the expiries, and what each gains is less than the spread among seeds, so none was kept. Each still broke the shortage's bound on late pairs. A builder's work here goes mostly by proofs, and hostile relays heed no window. Folding overdue rows first, as tried for [bug 701](bug-701-out-of-reach-twice.md), made it 291 with seed 1.
The count is very sensitive to timing: with other bugs' fixes, at bfb22959, it is 1,110, 392 and 1,704.

**Left to try.** A builder that sheds could first ask for the rows of the shortage's onset, which now wait behind all fresh ones.

**The first scenario's mark is narrower** since the fix of [bug 546](bug-546-two-missed-exports.md): its 3 pairs beyond 20 ticks no longer show, probably by chance.

**A cap is kept, and no cap can end these expiries.** Relays now [refuse short lives while the builders lag](bug-960-short-lives-are-taken-while-builders-lag.md). In this scenario that refuses 29%, and 1,205 expire where 1,099 had.
To bound what any cap could do, we stopped all load at a set time. No voucher is overdue until 1.6 s after the shortage begins.

| all load ends | expired, with seeds 1 to 4 |
| --- | --- |
| as the shortage begins | 0, 4, 13, 0 |
| 1 s later | 621, 215, 419, 285 |
| 2 s later | 893, 331, 1,113, 468 |
| 10 s later | 1,102, 399, 1,647, 526 |

**Traced further.** With seed 1 there is no block from 7.3 s to 15.1 s. Before that, a proposal of 18 inputs took 2.7 s and was thrown away. Then two proposers were too far behind to take their turns.
Meanwhile the builder that we watched had 20 to 30 new links a second, from relays whose vouchers were late, and checked one or two proofs a second.

| tried with 10 s of load in the shortage, and not kept | expired, with seeds 1 to 4 |
| --- | --- |
| A proposer that is short of cores folds only three proofs beside its own. | 819, 901, 580, 1,260 |
| Also, one that is far behind takes its turn. | 399, 560, 589, 519 |
| Relays make no tries and no appeals, which would leave them no way round a censor. | 0, 234, 779, 44 |
| That, with the three proofs. | 48, 94, 448, 277 |

**The second scenario's mark again allows pairs that are never covered,** with the caps that it had before [relays refused by delivery](../refusing-by-delivery.md). That work took them out of the mark on the strength of seed 1 alone, which was luck:

| pairs never covered, or not before their inclusion; simulated | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| where the mark was narrowed (a8c5255e) | 0 | 8 | 202 | 37 |
| at 51bffcf4 | 33 | 44 | 199 | 42 |

Seed 1 still had none at f35c75b2. It had 5 at 67944e39, which asks two builders for a fresh cell, and 33 by 610a3ace. Four seeds can't tell whether those changes cost a few pairs here.
