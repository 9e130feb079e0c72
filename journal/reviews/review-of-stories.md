# An independent test of the fixes to stories and fates

It covered bugs 124, 147, 366, 476, 575, 577, 800 and 801, on real processes.

## What held

- Seven soaks of four minutes had 6 relays, 4 builders and 1 to 3 shards, with restarts, wipes, restored relays and halts. Three mixed in 2a9c06a. Of 157,000 answers, none had a wrong `expired`, `never`, height, 404 or `replicated`.
- A restarted relay in a shard says `replicated`, and takes `after`, beside paused, killed or restarted builders. If it, or one of the two builders left, is of 2a9c06a, it says `unconfirmed`.
- Ten relays that restarted in a halt with 4,000 open stories each answered every call for fates afterwards.
- A wiped relay told 200 stories at once, from batches of up to 6,000 items, after every builder's index was deleted.

## What it found

- Three ways to hear `covered` of an included item: [bug 880](../bugs/bug-880-a-copy-is-pending-after-its-fate.md), which is fixed, and [881](../bugs/bug-881-a-resend-is-covered-in-a-halt.md) and [882](../bugs/bug-882-a-copy-is-pending-through-a-halt.md), which are open.
- Requests for unknown stories now use the budget for fates. Beside 200 such clients at each of 12 relays, on two cores, one fate took 335 ms, where it took 28. No call failed.

## The changed tests

| test | verdict |
| --- | --- |
| The two that left the follower, for bugs 124 and 147 | Their replacements are as strict, and allow no verdict at all. |
| `TestARelayWithOneLinkThatRestartsInAHaltTellsItsStoriesInTime`, and the builder's memory | Stricter. |
| `starve`, `waitAmong`, `TestAStoryThatNoBuilderDecidesIsKeptUntilOneDoes` | They keep their old conditions. |
| `TestNoTrailLeadsToABatchThatWasReplaced` | As strict for trails. `TestLiarsShortOfAQuorumChooseNoFate` covers fates. |
| The API's test of fates, and the outside checks | As strict: `unknown` counts as a 503 did. |

Three of six mutants survived. Two now have tests: a client's wrong expiry could have ended a story as `expired`, and tentative denials could have cleared a sift. Nothing yet tests that a story waits for the relay's own tally. Fourteen new or changed tests of the relay passed 12 runs on busy cores.

Not tried on real processes: pruned or lost batches, cuts between builders, and full size.
