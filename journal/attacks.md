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
shards and relays don't, so half of the family crashes at once.

## Wrong guesses

- That a tenth of anything would break a small network. Mixed attacks, on 40 relays, broke it in one case of 24. Each finding needs its own conditions,
  so a pass of `TestEachKindAloneWithATenth` says less than a pass of the files above.
- That a disputed clock would show in the waits. It showed only with a chain, where items then expire.
- That any move of the load is refused. From one relay to eight, nothing was; to four, 1.6%; to two, 7.7%.

## Attacking the second design

Somebody who had written none of it read it, and tried to break it. All figures are simulated.

**First the attackers had to be repaired.** Ported field by field, several still ran and did nothing. Raiders made offers before they were subscribed, and called
on strangers in other shards. The holder was never trusted, so it held nothing. A liar's one item was too few to be believed. Extreme ticks died in the decoder. And an
attacker that sent pulls of its own convicted its victims for answering them. The tests' marks changed with the design: a useless peer is now *judged poor*, where it was
replaced; and the holder now *proves* its retractions, where its offers were unproven.

Four attacks are new: `planted-rivals`, `flapping` and `private-cells` in `stall`, and `full-rivals` in `flood`. The search names none of them, so that its seeds keep their files.

| file in `scenarios/regressions` | what broke | cause | cure |
| --- | --- | --- | --- |
| `feeds-confirm-a-wrong-clock` | **promise 1:** 7 batches 2 s off | A tenth of the relays can be most of one builder's voters. They could also dispute a right clock for a whole run, which the audit doesn't notice. | Builders that are sure outvote relays. |
| `private-cells-crowd-out-a-patch` | **promise 3:** 6.6 ticks, with a tenth hostile | A patch takes the 8 covers that add most, and 22 hostile feeds had more to add than a censored relay. | A cover is overdue after 2 ticks, not 4, so it is folded before it is asked for: 5.2 ticks. A healthy builder of 8 shards goes from 0.49 to 0.62 core. |
| `future-cutoffs-keep-a-builder-unready`, `…-a-relay-unready` | **promise 3:** never ready | A true proof with a cutoff an hour ahead is never opened, but its sender was trusted and judged to keep up. | Only a claim that can be opened counts. |
| `mute-peers-keep-a-wiped-relay-unready` | **promise 3:** never ready | Peers were judged against what the relay held, which was nothing. | An input that has proven nothing is behind. |
| `sparse-rows-pass-the-whole-set-bound`, `crumbs-pass-…` | 6,457 bytes for a whole set, where 1,680 are allowed; the first has no attacker | A row's root is 32 bytes however few segments it has. | A first offer passes the budget by 2 bytes a segment at most. |
| `censors-throttle-a-restarted-relay` | 0.85% refused | Not traced. With honest peers it refused nothing. | It passes since credit was reworked. |
| `TestAFalseVersionWithTheSamePrintConvictsNobodyOnce` | an honest peer banned | A planted version has the true one's print once in 2^32 comparisons. By our estimate that is every few minutes at the rated load. | The first wrong root only ends the link, which changes the salt. |

The second of these took about ten tries of size, seed and round trip. The others came to between 4.3 and 5.8 ticks.

### Places by need

In `no-place-at-a-builder`, 234 pairs were **never covered.** Eight relays of 336 leave out one origin, its builder dies, and the two others have 4 spare places for that shard's
14 homeless relays. Places went by rank. The origin can't know its need, since censors can show its cells to it alone; a builder can, if it is told what to expect.
Now a relay's hello names its live segments, and a builder that lacks one makes room. All figures are simulated.

| what we first meant to do | why not (by argument; none was built) | what we did |
| --- | --- | --- |
| Say it in the first beat | A full builder would hold a 129th link meanwhile. | 32 bytes in the hello |
| Name only the newest segment | Censors could pass on every other one. | a bit for each row |
| Believe need at any builder: "a tenth will fit" | A liar can dial them all, and 16 would fill a shard's places everywhere. | only at the relay's first live builder, once in 4 ticks |
| Never evict a link that came in need | Old and false needs would pile up until there was no room for a true one. | the oldest need goes first |
| Answer "I have your column" | A busy relay must ask again in the next tick anyway. | eight refusals are a receipt |

How old must a missing segment be? We tried six seeds with 25 more of the shard's 42 relays claiming need at every builder; and, for the cost, 1,000 honest relays
in 4 shards, with 3 of 10 builders dead.

| overdue after | seeds that fail | worst wait, in ticks | honest: evictions for need | p99 |
| --- | --- | --- | --- | --- |
| places by rank | 1, never covered | | | 2.54 |
| 2 ticks | 2, one pair late in each | 6.45 | 0 | 2.54 |
| 1.5 | 1, one pair late | 6.15 | 3 | 2.54 |
| **1** | 0 | 5.53 | 53 | 2.54 |

Two was our guess, and left too little for the handshake and the patch. Two of those seeds are now `liars-take-the-places` and `liars-evict-a-surrounded-relay`; every raider now shows a full column.
Twelve fresh seeds, each with and without the liars, then all passed, with a worst wait of 5.68 ticks. With places by rank, 5 of those 24 fail.

**What it costs.** A busy relay with no builder makes a handshake every tick. Liars can now evict a first choice, one each, which must then come back in need: one seed's worst wait went from 4.2 to 5.5 ticks.
**Not covered:** a home that is hostile, or that other builders reach and the relay can't; and many times more relays in need than their home has places, which would evict each other too soon.

### A wrong clock that all peers confirm

In `peers-confirm-a-wrong-clock` a relay starts 2 s wrong, and all 8 peers tell the same wrong time. It was not ready for 17 s, until its clock was put right. Letting a *disputed* clock be learnt
cured this, and we took that back: a test showed that liars could then move a right clock. Waiting for a builder's opinion did not cure it either, because the first builder was outvoted before the second spoke.
A starting relay now waits, for up to 4 ticks, until one builder confirms its time or two have spoken. With only one builder, which disagrees, its peers still decide.

### What held

| attack | where | worst wait, in ticks |
| --- | --- | --- |
| 50 trusted holders, who answer late with false versions | one of two shards of 250 | 3.6 |
| 25 planters and 25 with rivals in old rows, to leave no room for prints | the same | 4.3 (p99 3.1) |
| 50 flooders with three versions each | the same | 3.6, and 3.3 MB/s in of the 4 allowed |
| 40 flooders, or 40 stalls, while a builder restarts | one of eight shards of 50 | 3.6; 4.3 |
| all of a relay's peers flapping, over short round trips | two shards of 50 | 2.1. Nobody honest was convicted of beating too often, but the victim's intake doubled, to 2.6 MB/s. |

Four offers of the whole grid now take a builder's median wake from 27 to 383 µs in real time, where they took it to 17 ms.

**Wrong guesses.** We expected most from holding pulls, and from planted rivals. Each costs about one round trip: a late peer is asked last, and prints nearly always fit.
What broke was not the fetching but the *counting* of peers: who votes on a clock, who counts towards being ready, whose cover adds most.

### Each kind alone

[`experiments/hostile/run`](../experiments/hostile/run) prints this, here at commit 7c9f9405. The mesh has 100 relays, and the shards are 4 of 50 at a fan-in of 4; both have 4 builders, a chain,
and their full rating of 5 items/s a relay. A tenth are hostile, at the lowest indexes or at random; or a third, at random. All 72 runs keep every promise, on one seed. These networks are small:
every relay has two builders.

Each cell is the p99 wait and the longest, in ticks; the share refused; and MB/s into the worst relay.

| mesh | lowest | random | third |
| --- | --- | --- | --- |
| `forge` | 1.7 / 2 / 0% / 2.7 | 1.7 / 2 / 0% / 2.7 | 1.7 / 2.2 / 0% / 2.7 |
| `withhold` | 1.7 / 2.2 / 0% / 2.8 | 1.8 / 2.3 / 0% / 2.8 | 1.9 / 2.8 / 0% / 2.5 |
| `equivocate` | 1.7 / 2.2 / 0% / 2.7 | 1.7 / 2.2 / 0% / 2.8 | 2 / 2.5 / 0.8% / 2.5 |
| `replay` | 1.7 / 2 / 0% / 2.7 | 1.7 / 2 / 0% / 2.8 | 1.8 / 2.3 / 0% / 2.4 |
| `flood` | 1.8 / 2.8 / 0.9% / 4 | 1.8 / 2.7 / 0.9% / 3.5 | 2 / 3 / 1.1% / 5.2 |
| `garbage` | 1.7 / 2 / 0% / 2.7 | 1.7 / 2 / 0% / 2.8 | 1.7 / 2.2 / 0% / 2.8 |
| `silent` | 1.7 / 2 / 0% / 2.6 | 1.7 / 2 / 0% / 2.7 | 1.8 / 2.2 / 0% / 2.4 |
| `stall` | 1.7 / 2.4 / 0% / 2.7 | 1.7 / 2.5 / 0% / 2.7 | 1.8 / 3 / 0% / 2.4 |
| `squat` | 1.7 / 2 / 0.1% / 4.7 | 1.7 / 2 / 0% / 4.8 | 1.8 / 2.4 / 0% / 5.1 |
| `lie` | 1.7 / 2 / 0% / 2.7 | 1.7 / 2 / 0% / 2.8 | 1.7 / 2.2 / 0.7% / 2.5 |
| `censor` | 1.7 / 2 / 0% / 2.8 | 1.7 / 2 / 0% / 2.8 | 1.7 / 2.1 / 0% / 2.5 |
| `random` | 1.7 / 2 / 0% / 2.8 | 1.7 / 2 / 0% / 2.8 | 1.7 / 2.4 / 0% / 2.7 |

| shards | lowest | random | third |
| --- | --- | --- | --- |
| `forge` | 1.9 / 2.2 / 0% / 1.3 | 1.9 / 2.2 / 0% / 1.4 | 2 / 3.4 / 0% / 1.4 |
| `withhold` | 1.9 / 2.6 / 0% / 1.4 | 1.9 / 2.3 / 0% / 1.4 | 2 / 3.3 / 0% / 1.4 |
| `equivocate` | 1.9 / 2.5 / 0% / 1.3 | 1.9 / 2.4 / 0% / 1.4 | 2.1 / 2.7 / 0.7% / 1.4 |
| `replay` | 1.8 / 2.2 / 0% / 1.4 | 1.9 / 2.2 / 0% / 1.4 | 2 / 3 / 0% / 1.4 |
| `flood` | 1.9 / 2.2 / 0.1% / 1.9 | 1.9 / 2.4 / 1.3% / 1.9 | 2.1 / 2.7 / 0.9% / 2 |
| `garbage` | 1.9 / 2.2 / 0% / 1.4 | 1.9 / 2.2 / 0% / 1.4 | 2 / 3 / 0% / 1.4 |
| `silent` | 1.8 / 2.2 / 0% / 1.3 | 1.9 / 2.4 / 0% / 1.4 | 2 / 3.4 / 0% / 1.3 |
| `stall` | 1.8 / 2.6 / 0% / 1.4 | 1.9 / 2.8 / 0% / 1.4 | 2 / 3.4 / 0% / 1.3 |
| `squat` | 1.9 / 2.3 / 0% / 2.6 | 1.9 / 2.4 / 0.1% / 2.6 | 2.1 / 2.7 / 0% / 2.7 |
| `lie` | 1.8 / 2.2 / 0% / 1.4 | 1.9 / 2.3 / 0% / 1.4 | 2 / 2.5 / 0% / 1.4 |
| `censor` | 1.9 / 2.5 / 0% / 1.4 | 1.9 / 2.2 / 0% / 1.4 | 1.9 / 2.7 / 0% / 1.4 |
| `random` | 1.9 / 2.3 / 0% / 1.4 | 1.9 / 2.4 / 0% / 1.4 | 2 / 2.6 / 0% / 1.4 |

The table doesn't bound `expired`. That count includes what clients gave to relays that had turned hostile.

## Not attacked

Hostile builders, and so false receipts and parts. Memory and CPU under attack on real processes: the simulator charges a step by its table. Any network of over 500 relays.
