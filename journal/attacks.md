# Teaching the lab to attack

**Problem.** The lab's seven hostile kinds all passed, and yet review broke promise 3 with one relay, promise 5 with one,
and inclusion with three. Those attackers did what ours never did: they dialled nodes that had not asked for them, sat at low
indexes, wrote in old rows, and agreed on a plan. Above all they stayed legal. Ours mostly did provable wrongs, and were
banned in their first tick.

## What was built

Five kinds, of 19 attacks. `attack = "..."` in a scenario picks one, so that a regression tests one thing.

| kind | attacks | aimed at |
| --- | --- | --- |
| `stall` | `held-pulls`, `huge-offer`, `unproven-bodies`, `leeching` | exclusive asks; a step's work; memory; limits that a redial resets |
| `squat` | `old-rows`, `future-rows`, `full-blocks`, `fresh-rows`, `old-rivals` | the bounds on bytes; inclusion; rows that were settled |
| `lie` | `pulsed-demand`, `steady-demand`, `demand-in-waves`, `steady-time`, `pulsed-time` | both halves of promise 5; the vote on the clock |
| `censor` | `few-origins` | a builder or an origin that has too few witnesses |
| `random` | `altered`, `misdirected`, `invented`, `unprovable` | what nobody thought of |

- **Colluders exchange no messages.** They have the scenario's plan, which names their victims, and the wall clock, which times
  their pulses. So the same code runs in the simulator and on many machines.
- **A squatter finds the fold's limits by trying,** and `random` draws fields by reflection. Constants would have been shorter. But a
  new limit would then have made the attacker fail, and a new field would have gone unattacked, and either way the tests would pass.
- **An attacker that crashes fails the run.** It used to be excused, as a node that is promised nothing. None crashed in 277 random scenarios.
- `TestEachColludingAttackIsFelt` checks what honest nodes meet in each attack, and that `stall`, `squat`, `lie` and `censor` are never convicted.

## Scenarios that fail on the first design

They are in [scenarios/regressions](../scenarios/regressions), and take under 10 s each. **They are not in CI yet,** nor is the search's `harsh`
family: they are what the [second design](second-design.md) must pass. `.ci/run regressions` runs them all.

All figures are simulated, at commit a7d0fc55, whose mesh and admission are still the first design's. The files of L1, L2 and L4, and the last three, all pass with their `[[hostile]]` table taken out.

| finding | file | what happens |
| --- | --- | --- |
| L1 | `one-relay-holds-the-pulls` | p99 12.4 ticks, against 1.8 with no attacker; 3,661 pairs late. A 12-relay version broke promise 3 on real processes too. |
| L2 | `old-rows-empty-the-blocks` | 1,239 of 1,525 accepted items expire |
| L2 | `old-rows-escape-flood-control` | 33.8 MB/s into a relay, which may take 13 |
| L3 | `hot-spot-wedges-a-restart` | no attacker; a restarted builder is not ready when the run ends, over 10 s later |
| L3 | `large-answers-wedge-a-restart` | the same, after one relay's flood |
| L4 | `pulsed-demand-opens-the-gate` | 154% of the rating accepted |
| L4 | `liars-throttle-honest-clients` | 6.0% refused, at 96% of the rating |
| L5 | `TestAnOfferDoesNotSlowEveryLaterStep` | four unproven offers take a builder's median wake from 54 µs to 17 ms, in real time |
| L6 | `wrong-clock-gets-a-relay-banned` | see below |
| L7 | `starved-relays-go-on-accepting` | 79 of 2,894 pairs late, where 1% may be; the worst takes 8.3 ticks |
| L9 | `a-third-returns-at-once` | 70 pairs late, the worst taking 8.8 ticks; with no kill, 4.8. Relays also keep too many links. |
| L13 | `moving-load-is-refused` | 1.6% refused, at 80% of the rating |
| L14 | `seed-179-*`, `seed-701007-*` | promise 3: 13 and 43 pairs late |
| L14 | `seed-7771-*`, `seed-8269-*` | promise 5: 85.0% and 125.7% of the rating |
| L14 | seven `seed-*-late-refusals` | promise 5: refusals outlast an overload |
| L14 | `seed-701098-*` | broke promise 1 at d03a913; passes since a long round trip confirms no clock |
| by reading | `strangers-outvote-a-clock` | uninvited links dispute builders' clocks, and 464 of 2,426 items expire |
| new | `feeds-hide-origins-from-a-builder` | 25 pairs late, the worst taking 13.1 ticks |
| new | `peers-hide-a-relay` | 81 pairs never covered |
| | `TestEachKindAloneWithATenth` | of twelve kinds at two places, only `stall` at the lowest indexes fails |

**L6 now fails for a second reason.** At d03a913 the relay was never ready again. With its set kept legal, the file passed at d37e6370. The
audit has since stopped excusing a slow return during a skew, and this relay reports ready only when its clock is put right, after 143 s.

**L9 is a likeness, not a copy.** It was seen with 1,000 relays on busy machines. Here thin lines stand for those. We lowered the upload until the return
failed while the same run with no kill passed: 36 Mbit/s passes, and 35, 34 and 33 fail. With shared cores instead, the run with no kill failed too.

## The search's second family

Old seeds must keep their meaning, so new draws went into a new family, `harsh`, and a test pins the hash of both families' first 300 files.
By default the search tries each seed in both. A harsh scenario costs about 0.7 core-seconds, and a basic one 0.2.

The first draft cost 1.2 s and found nothing in 100 seeds. A third of that went on signing flooders' items, so large floods now repeat one item.
And its ratings were too small for an attack on a window to work: it now draws high ratings with a light load, pairs liars with overloads,
and bounds refusals where nothing excuses them. That found 3 failures in 200 seeds, at a commit that ignored `shards`. At a7d0fc55 the fold knows
shards and relays don't, so half of the family crashes at once. **No attack has yet run in a network of several shards.**

## Wrong guesses

- That a tenth of anything would break a small network. Mixed attacks, on 40 relays, broke it in one case of 24. Each finding needs its own conditions,
  so a pass of `TestEachKindAloneWithATenth` says less than a pass of the files above.
- That a disputed clock would show in the waits. It showed only with a chain, where items then expire.
- That any move of the load is refused. From one relay to eight, nothing was; to four, 1.6%; to two, 7.7%.

## Not attacked

Hostile builders, and so false receipts and grants. A segment's declared credit, which does not exist yet. Feeds that fill a builder's folds with overdue covers.
