# Checks at d87160f, and what the next fixes cost

Three independent tests ran for an hour each on real processes: of a record against the promises, of the operator's tools, and of the clients and connectors.
They made 16 finds, which became bugs 910 to 913, 931, 970 to 974, 978, 980 to 987, and a case of 742. The worst was a final `never` for a paid item, on former builders' word.
The record did not judge row 111, a newcomer that hears two histories, or power cuts.

Tests of the fixes then broke those of 724, 742, 770, 865, 870, 896, 910, 911, 913, 930, 960, 970 and 988.
Each bug's page says what came of that. The fixes that made things worse had each added a guess: from files' dates, from a probe that overtakes a call, or from a new height.

## Cost

| | 594437d | f2bb512 |
| --- | --- | --- |
| `bench --for 20s` on real processes, alternately: p99 of a tick's work, ms | 113.4, 109.5, 114.8 | 120.9, 116.0, 115.5 |
| the same: cores | 0.187, 0.185, 0.183 | 0.179, 0.185, 0.187 |
| `sharded`, simulated: p99 of the wait, ticks | 2.72, passes | 2.72, passes |
| `sharded-faults`, simulated | fails: 1.08% `unconfirmed` | fails: 1.12% `unconfirmed`, and 0.79% outside repair |

The simulations of 594437d are [the earlier ones](checks-at-2a9c06a.md). `sharded-hostile-builders` was not run.

## Seen and not traced

- `only-tags-are-left` fails about one run in four with "undecided for over 40 ticks", before and after the fixes. The records show bug 576, for which that script has no mark.
- `stale-relay-first` failed once, with one `not_ready` in 490 requests.
- On three cores, `builders-disks`, `all-suspended` and `all-wake-ahead` failed before and after the fix of bug 870, whose page has them.
- `forks --relays` met bug 94 in three seeds of three once, on busy cores, where two are allowed.
- Seed 96176 of `basic` has a builder that is not ready, also at d87160f.
- A lone builder's first final batch after its prover had hung took 20 to 30 s.
- `follow_pool.py` lagged by up to 47 s behind a lossy proxy. A slow HTTP/2 upload once got a 503 with no body.
- In the cure for a fork, a builder had signed at a height of the rival branch, probably for no block. After an even split, the chain stood until the builders were released, which the cure's six steps do not say.

## Read, and not run

- A relay can't link its last final batch to its tip if a fork lies below the notices that it pulls (bug 913).
- `leastToRebuild` may be too high just after vacated founding seats are filled.
- The fix of bug 985 looks through only one answer of 2,048 heads.
- An upgrade may lower a raised ceiling at a tiny rating.
