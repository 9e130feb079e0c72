# Checks at 37165cf

The bugs from 600 up were fixed between 594437d and this commit. Each bug's page has its own cost. This page has what they cost together.

## The main job

These ran once each on real processes, on an otherwise idle machine of 32 cores. All passed.

| scenario | accepted | p99 wait, in ticks |
| --- | --- | --- |
| `smoke` | 186 | 1.08 |
| `shards-local` | 53,533 | 1.75 |
| `one-machine` | 40,095 | 1.77 |

These are simulated at full size, with `--simulate` and no other flag.

| scenario | commit | verdict | p99 wait | `unconfirmed` | expired |
| --- | --- | --- | --- | --- | --- |
| `sharded` | 594437d | pass | 2.72 | 0 | 0 |
| | 37165cf | pass | 2.72 | 0 | 0 |
| `sharded-faults` | 594437d | fail | 3.12 | 1.08% | 529 |
| | 7ab2726 | fail | 3.12 | 1.06% | 525 |

Both runs of `sharded-faults` fail in the same three ways: twice a builder is not ready with no excuse, and too many requests end `unconfirmed`, both in all and outside repair. The audit excuses the expiries.
`sharded-hostile-builders` was not run.

## One relay

`tidewater bench --for 20s` ran at 594437d and d67b96f in turn, on a machine that ran nothing else. The difference is within the spread.

| commit | a tick's work, p99, ms | cores apart from the prover | memory, MB |
| --- | --- | --- | --- |
| 594437d | 122; 117; 108 | 0.077; 0.081; 0.067 | 239; 238; 241 |
| d67b96f | 124; 114; 109 | 0.079; 0.075; 0.070 | 239; 240; 243 |

## Seen, and not traced

None of these has a number or a test yet.

- `stale-relay-first` has 64 to 76 misses of row 23, where about 38 are excused. It fails at 594437d too.
- `only-tags-are-left` fails beyond its marks by chance, at both commits: see [the review](reviews/review-of-rounds-and-answers.md).
- A third of the builders can overrule a starting relay's right clock: see [the review](reviews/review-of-guessed-times.md).
- At 594437d, on real processes, each once:
  - A delay of 3.5 s one way, at two builders of four, stopped blocks for 90 s, and 119 `replicated` items expired. That has since been traced to [bug 830](bugs/bug-830-a-slow-first-beat.md).
  - With the `core` prover and a tick of 3 s, 4 `logged` items expired. The cores may have been short.
  - With no chain, `/v1/pool` lacked some `replicated` items during faults. Their holders may have been down.
  - Relays said `covered` of a final batch's items when the chain halted just after it.
