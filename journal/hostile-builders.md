# Playing a hostile builder

**Problem.** The documents allowed a third of the builders to be hostile, and the lab could not turn even one. Review played one by hand, and
had items late and 4.9% of them refused. It also stopped a builder with six relays that sent nothing illegal, which none of our kinds did:
they tried to deceive their peers, and never merely to tire them.

## What was built

`[[hostile]]` takes `builders`, in every kind, and there are two new kinds: `amplify` and `propose`. [docs/scenarios.md](../docs/scenarios.md) says what each does.

- **A builder is the same traitor as a relay,** around an honest machine, and it sees only events, effects and messages. The other way was
  to put hooks into the builder's parts, which would have let a liar pick its moments better. But those parts were being rewritten that same day, and
  an attack that reaches inside also shares the mistakes of what it attacks.
- **An attack says whom it is for,** relays or builders, and each link gets one that suits it. So one `lie` builder announces falsely to
  builders, gives its feeds six kinds of false report, and dials strangers to be their second builder, all at once.
- **An amplifier keeps its honest links to relays,** and gives up only those to builders. A `stall` relay has no peers, and so nothing true to say.
  But the dearest messages are true ones, whose proofs verify and whose sender is therefore trusted.
- **In the simulator a hostile builder never votes.** The model of the chain has no votes to falsify, and that is the most that a third can do to it.
- **Old seeds mean what they did.** `amplify` is in neither list that the `basic` and `harsh` families draw from, and a new attack of an old kind is
  used only where it is named. Six scenarios with hostile relays gave the same summaries, to the digit, before and after.
- `TestEachAttackOfABuilderIsFelt` checks what honest nodes meet in each attack, and that the kinds which must last are never convicted.

## What it found in the second design

Simulated, at 97ae25c, unless it says otherwise.

| | scenario | what happened |
| --- | --- | --- |
| M1 | `1-rival-stubs` | with `--measured 1`, 945 of 1,524 items were never covered, and a step took 323 ms; on processes, 185 |
| M4 | `2-one-shot-covers`, and in 32 shards | 216 pairs late and 45 never covered; 173 late, the worst at 11.4 ticks |
| M5 | `3-no-receipts`, `3-no-credit`, `3-pulsed-credit` | one builder of four had 24.7%, 25.0% and 15.5% of all items refused |
| M5 | `3-false-haves` | 2 pairs late, the worst at 6.7 ticks |
| new | `3-all-credit` | one builder of four had 158% of the rating accepted |
| new | `3-every-link-censors` | a relay whose peers and builder all censor never found out: none of its items arrived |
| M6 | `4-halt-then-restart` | 14,025 pairs late |
| M7, M8 | `5-builder-wrong-clock`, `6-small-shards-builder-unready` | a builder took 18 s, and 23 s, to be ready |
| M9 | `7-slow-builder-whole-sets` | 6,077 bytes of set encoding in a tick, where 4,000 may go |

The search's `traitors` family failed 7 of its first 374 scenarios, all with `lie` builders and all by refusals. We stopped it there: its eight workers were all
inside builders that M1 had filled, and had taken 40 GB.

## What it found in the third design

The design was attacked on paper before it was built, and by runs within minutes after. Simulated, at 112fba4 and 9461f9c. Each is a file in
[scenarios/open](../scenarios/open), or in [scenarios/regressions](../scenarios/regressions) if it has been mended since.

| scenario | what happened | why |
| --- | --- | --- |
| `flapping-builders-are-never-left` | 702 pairs never covered | a relay judged a link, and these builders made a new one every three ticks |
| `a-lane-of-censors` | 208 pairs late, the worst at 16.6 ticks | each builder that a relay leaves costs it seven ticks, and the next may be no better |
| `an-idle-relay-learns-too-late` | 14 pairs late, the worst at 7.1 | only a segment can show a censor up |
| `a-slow-leak-keeps-a-relay` | p99 5.28; among 1,000 relays, 5 pairs late | one honest voucher is enough to stay, and a liar that said "gone" had not failed |
| `two-builders-outvote-a-clock` | 16% refused | two builders outvoted eight peers and a confirmed clock |
| `two-builders-deny-credit`, `rumours-of-no-credit` | 7.1% and 4.3% refused | a relay's terms lay between those of its two builders; and hearsay can be made up |
| `no-word-from-anybody` (at f96db06) | 8.5% refused | with no word from its builder or its peers, a relay took itself to be short, and tried nobody else |
| `builders-push-out-an-honest-one` (likewise) | 117 pairs late, the worst at 9.8 ticks | a new link of better rank took the place of the builder that was serving |
| `crumbs-at-one-builder` | a loop of 0.455 core; with `--measured 3`, 3,783 pairs late and 1,352 never covered | each feed's version of a cell was looked for among all the others' |
| `private-cells-and-greedy-builders` | at full size, 23,625 pairs late and 2,886 never covered; a builder took 3.5 cores | see below |

The last is a tenth of the relays and twelve builders together. Alone, the relays took a builder to 3.1 cores and the builders to 2.4, and neither made an item late.
We first blamed the prover: an honest builder exports a cell that no feed has, so no feed's proof takes that export's place. Then we blamed the loop, two fifths of which was
wants. With that mended the loop was 0.10 core, and 57,327 pairs were still late. A trace showed a storm of dials, over half of the callers honest relays that had left their builders:
one builder shook hands 2,159 times in 4 s, on the simulator's one thread for the network, and exports waited behind that. We did not try it on processes.
At f87539a, 2 pairs are late, by half a tick at most, and the busiest builder takes 3.6 cores. [At 8ca9cc1 it passes](loop.md#left-open), and is in [scenarios/slow](../scenarios/slow).

Bursts of proofs, full exports, rival stubs and redials did no harm, from a tenth of 640 or 1,000 relays with `--measured 3`. Nor did it matter that seven
honest builders of ten have too few places for all the relays. The search failed 12 of 800 scenarios: ten by refusals, one by a builder that was
not ready in a partition, and one by a mistake of the audit's. At 9c39a1f it failed 2 of 500 more, both by refusals under a one-way fault (seeds 1030 and 1034).

## What we got wrong

- **A stricter decoder disarmed the lab.** The third design refuses an offer that is over its link's budget, and each of our attackers began with a whole set.
  In a large network they would all have been banned at once, and every hostile scenario would have passed. They now describe what fits, and prove that part.

- **Small networks hide a lying builder.** Below 64 relays for each builder a relay has two, and believes the kinder. The first run of `hostile-builders.toml`,
  with 60 relays, passed in the simulator and refused nothing. So the scenarios above have 256 relays, as does one draw in twelve of the search.
- **Our false `Have` is weaker than the reviewer's,** which made an item 7.9 ticks late. We first let the liar's true announcements through as well, guessing that it
  would seem more honest. With only false ones, the worst wait among 1,000 relays was still 5.1 ticks, against 5.0 in a like run. A liar was believed once, and then asked last.
