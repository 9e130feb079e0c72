# The outside check of bundles

Someone who wrote none of the code listed what the requirements and the documents promise, recorded what clients were told while real processes failed, and judged the records.
**No record shows a loss within the fault model, or a wrong answer.** Two new bugs cost only refusals.

## What is newly promised, or newly kept another way

| change since f369974 | [promises](../../conformance/PROMISES.md) | played by |
| --- | --- | --- |
| bundles | 55 to 58, which are new, and every other for each item | `bundles`, and the five scripts named `bundles-…` |
| `Expect: 100-continue` | 59, which is new | three in ten of those bundles |
| a relay's checkpoints, and `final` without one | 8, 25, 29 to 31 | `power`, `damage`, `bundles-and-power`, `bundles-and-disks`, `relays-forget`, `churn-syncs` |
| orphans | 9, 11, 46 | `roster`, `bundles-at-twins`, `bundles-at-a-removed-relay`, the four named `removed-…` |
| the schedule of vouchers | 9, 23 | `gone-as-it-answers`, `only-its-own-disk-syncs` |
| fewer syncs at a voter | 24, 42 | `power-as-votes-fly`, `power` |
| pieces in turns | 27, 28 | `all-builders-wiped`, `builders-rebuilt`, `pieces-missed-and-needed`; but see the last section |
| the parallel ledger, and aligning | 1, 4, 14 | every scenario, and those in shards; but see the last section |

## Counts

The runs were of commits from 3402159b to bf07f33f, with the fresh seeds 125700, 215677 and 312855. Timetables have a fixed seed.

| | runs | submissions | questions |
| --- | --- | --- | --- |
| scripts | 31 | 71,732 | 807,030 |
| timetables, judged for safety | 11 | 84,449 | 245,291 for stories |

The timetables were `bundles` and `roster` twice, `chain`, `shards`, `power`, `damage`, `clocks`, `hostile-shards` and `builders-rebuilt`. The scenario `smoke` passed at 0e3f4204.
The clients recorded 2,675 bundles with 94,384 items: 861 bundles were replicated, 841 logged, 500 refused, and 365 were bad. Of 809 that asked before their upload, 124 were refused at once.
The largest accepted bundle had 820 items. The new judges caught all 13 forgeries that were made for them.

**Verdicts on timing mean nothing for the first two seeds,** when the six cores were 77 to 96% busy. With the third they were 53 to 63% busy, and no pair passed six ticks.
The run of `shards` says little: its tap was starved, and only 1,827 of 5,277 accepted items were sealed.

Three more runs, outside those counts, were of 4dd05ace, which has the higher ceiling and its credit. `shards` sealed 12,127 of 12,918 accepted items this time.
It and `bundles` kept every check of safety, and `bundles-over-the-rating` missed only the 90%.

## What broke

| what | outcome |
| --- | --- |
| The check itself failed on the test vectors, since aligning had changed the Beat. | Its decoder now follows docs/protocol.md. |
| 73% and 74% of the rating were accepted in an overload of bundles. | [Bug 360](../bugs/bug-360-an-overload-of-bundles.md). |
| `relays-forget` had 2 refusals of expired items. | [Bug 361](../bugs/bug-361-not-ready-for-an-expired-item.md). |
| `churn-builders-disks --seed 215677` ended 83 stories over 25 s late. | f369974 does the same with 73. It looks like [bug 13](../bugs/bug-13-all-clocks-ahead.md). The script has no mark, so that seed still fails. |
| Over 1% of requests ended `unconfirmed` in several runs. | [Bug 240](../bugs/bug-240-too-many-unconfirmed.md). |

A wrong guess: a second process with a relay's key seemed enough to make orphans. It accepts nothing, since it finds the first at its address, so `twin-relays` never makes any.
In `bundles-at-twins` the address leads each process to itself. They accepted 603 and 73 items, and with another seed 740 and 475. All were included, though the key was removed meanwhile.

## Not tried

- More than 8 builders, so every builder dealt every batch, and **pieces were never dealt in turns.**
- Batches large enough to keep several cores of the ledger busy. Whether the builders in shards did align was not observed.
- Reading the votes on the links (44), and a halt of over 130 s, after which `replicated` needs a quorum.
- Bundles beside hostile nodes, with `wait=`, with an application's checker, with no chain, or over the limit on items. `Expect` with a single item. A gateway's load.
- Folding one item's bad proof into a bundle: the bad bundles had one altered item, a proof that left one item out, or a forged proof.
- Seven of the timetables, and most of the scripts.

## To repeat it

```sh
conformance/run --seed $RANDOM bundles-{and-power,and-disks,at-twins,at-a-removed-relay,over-the-rating} gone-as-it-answers removed-with-its-peers all-builders-wiped
conformance/run --safety bundles roster
```

## The repeat at 2cd02d6

Ten networks ran again with a fresh seed, on cores that other tests shared. None lost an item within the fault model, or answered wrongly. Two met bug 240.
`bundles-and-disks` failed row 41: the chain stood still for 14.5 s, where 14 are allowed. That was not traced. The second sync for a vote had just come back.
