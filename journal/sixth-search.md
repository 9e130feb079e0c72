# Thirteen of 5,436 new seeds fail

[These seeds](results/search-from-410000000.txt) had never been run. They were played at 77616a83, 698b9119 and c1e41428, and every figure is simulated.
**None showed a crash or a new kind of fault.** No check was changed.

| family | seeds | within a known bug's trigger and caps | beyond those | core-seconds a seed |
| --- | --- | --- | --- | --- |
| `basic` | 1,750 | 16 | 2 | 0.3 |
| `harsh` | 1,700 | 10 | 3 | 0.6 |
| `members` | 950 | 0 | 0 | 0.8 |
| `traitors` | 360 | 6 | 0 | 2.7 |
| `sequels` | 490 | 70 | 8 | 1.5 |
| `wide` | 186 | 21 | 0 | 4.1 |

The first 346 seeds were excused only for bug 240, so the file lists four more as failed. Played again, those are within the caps of bugs 83, 700 and 840.

## Clocks that jump alike

In five seeds, every builder's clock and at least 80% of the relays' jump by one amount. That is [bug 13](bugs/bug-13-all-clocks-ahead.md), which is beyond the fault model, as in [the last search](fifth-search.md#clocks-that-jump-alike).
Each of them passes if only the relays' clocks jump, and fails in the same ways at 5d0383a8.

| seed | jump | the worst that shows |
| --- | --- | --- |
| `harsh` 410003141, `basic` 410004325 | +20 s, +1 h | With no chain, live items are told as `undecided`, and valid ones are rejected. |
| `basic` 410002186 | +2 s | false dates, and rejected valid items |
| `harsh` 410002248 | -2 s | late items, and refusals |
| `harsh` 410001072 | +1 h | refusals |

## Thin lines

The eight seeds of `sequels` each have one fault: a line of 8 Mbit/s or less. Their items or answers are late, and none is lost. They were not followed message by message.

| seeds | whose line | what is late | at 5d0383a8 |
| --- | --- | --- | --- |
| 410001062, 410002006, 410002029 | half of the builders' | up to 198 pairs, which is over the cap of [bug 841](bugs/bug-841-builders-on-thin-uplinks.md), or the wait's p99 | all fail |
| 410001004, 410002015, 410002148 | one builder's | 39, 134 and 7 pairs | 49, 289 and 13 |
| 410002078 | a builder's, and a third of the relays' | `logged`, whose p99 is 1,211 ms | the same |
| 410002025 | one relay's, at 1 Mbit/s up | 1.06% of the pairs in the shortage, where 1% may be | passes |

[Bug 82](bugs/bug-82-shortages.md) is the nearest to the second row, but speaks of a line that fills suddenly. The last seed was not bisected.
