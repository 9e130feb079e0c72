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

## What we got wrong

- **Small networks hide a lying builder.** Below 64 relays for each builder a relay has two, and believes the kinder. The first run of `hostile-builders.toml`,
  with 60 relays, passed in the simulator and refused nothing. So the scenarios above have 256 relays, as does one draw in twelve of the search.
- **Our false `Have` is weaker than the reviewer's,** which made an item 7.9 ticks late. We first let the liar's true announcements through as well, guessing that it
  would seem more honest. With only false ones, the worst wait among 1,000 relays was still 5.1 ticks, against 5.0 in a like run. A liar was believed once, and then asked last.
