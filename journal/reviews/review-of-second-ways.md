# An independent test of second ways and quick shedding

It is of [a second way](../a-second-way.md), [a robbed builder's pairs](../a-robbed-builders-pairs.md) and [resting sooner](../second-tries.md). Every run is simulated, and [its file](../results/a-place-in-the-fan-in) is kept. None lost an item or gave a wrong answer.

## What was played

| attack | result |
| --- | --- |
| Relays beside robbed and paused ones | They passed their bound of bytes. [That is mended](../a-place-in-the-fan-in.md), and the gentle deal is taken out. |
| Three builders of ten begin to censor while relays rest, 4 seeds | No late pair. The worst took 5.35 ticks from its acknowledgement, so the margin is under a tick. |
| A tenth of the relays also prove nothing and always say `hurry`, 4 seeds | No judged pair was late. They kept themselves as extra inputs, which they no longer can. They still stop their peers from resting. At short machines 0 to 112 pairs were late. Seed 4 had 55 with no `hurry`, and its p99 is about 9 ticks either way, which is not traced. |
| A builder is cut off, or paused, for 0.7 to 2.8 s; half of the relays are cut off with two or three builders | No builder took itself to be losing ground, and no pair was late. After the cut of 2.8 s that builder shed for 14 ticks, by the older rule, just as it did before these changes. |
| All that every node sends takes 0.7 s longer; later, 1.1 s for all but three builders | None took itself to be losing ground. But all seven shed to the last step, for 30 s in all, 29% of the items were refused, and 29 pairs were late. Before these changes it was 28% and 22. The late pairs look like bug 906. |

## The changed tests

| test | verdict |
| --- | --- |
| `crowding_test.go`, with two favoured peers | **As strict.** The least rate and the count above it fix what the greatest did, but for the two. Where the mesh is needed it is stricter, since every peer that gets proofs must now get them all. It does not check that the two get every proof, or that they feed another builder. |
| `a-slow-prover-among-many-builders`, seed 2 | **As strict:** the mark and cap are the same, and the old seed must now pass. Bug 701 is hidden there and not cured. Seeds 2 to 5 have 2, 13, 18 and 0 items that miss their two blocks, so the new seed barely shows it. |
| `a-thinner-line-fills-at-a-heal`, seed 6 | **As strict,** likewise. It has 209 late pairs of 7,559. Seed 3, which it had in between, was not kept as a regression. |
| `a-dead-relays-backlog-among-squatters` | **Stricter.** Seeds 1 to 4 have no pair that is never covered. Seeds 3 and 4 have no late one either. |

## Not tried

Real processes, full size, a quiet mesh, and a heal on a thin line at a builder with many feeds.
