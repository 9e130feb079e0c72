# One second on real machines

## The question

Does the aligned schedule meet the `fast` column at full size on 160 machines as they come, beside the commit before it? And do the three scenarios with faults and attacks keep the five promises?

A quarter of the network has run (`docs/results/sharded-quarter-fast-*.json`), but it has 9 exports into a builder where the target has 39. Only the full size answers.

## The answer

**No to both, and all six runs are void.** Aligning takes 0.6 tick off the p99, which ends at 2.03 and 2.06 for a bound of 2. With nothing apart it takes off only 0.1: 3.04 and 3.09, against 3.15.
Each run with faults or attacks broke promise 3, and hostile relays also broke promise 5 by one answer. Every broken verdict is about time. Promises 1, 2 and 4 held in all six.

The runs were played in the order below, 140 s apart, with `--target fast` on one set of 160 rented machines of 8 cores. None was picked or tuned, and no run was repeated or left out. Clocks differed by up to 74 ms.
The control is 049a39c, the commit before aligning. The others are 4cefad0, which has later changes too, so the difference is not aligning's alone. Both dealt pieces [in turns](pieces-in-turns.md), 21 builders of the 40; all 40 deal again now.
Misses are in bold.

| | [sharded](results/sharded-fast-1.json) | [the control](results/sharded-fast-control-1.json) | [sharded again](results/sharded-fast-2.json) | [faults](results/sharded-faults-fast-1.json) | [hostile builders](results/sharded-hostile-builders-fast-1.json) | [hostile relays](results/sharded-hostile-fast-1.json) |
| --- | --- | --- | --- | --- | --- | --- |
| machines short at some time | 54 | 43 | 50 | 48 | 57 | 61 |
| pairs apart for that | 20.9% | 20.9% | 22.3% | 22.3% | 15.5% | 21.0% |
| bound on the wait's p99, ticks | 2 | 2 | 2 | 2.5 | 3.5 | 3.5 |
| wait, p50 | 1.32 | 1.68 | 1.31 | 1.30 | 1.51 | 1.73 |
| p99 | **2.03** | **2.64** | **2.06** | 2.49 | 3.20 | **4.69** |
| p99 with nothing apart | 3.04 | 3.15 | 3.09 | 2.99 | 3.70 | 5.52 |
| p99 of the worst 10 s | 2.14 | 2.67 | 2.17 | 3.14 | 3.67 | 5.68 |
| worst | 4.21 | 4.50 | 4.96 | **6.54** | **6.08** | **41.75** |
| pairs later than six ticks | 0 | 0 | 0 | **48** | **6** | **53,843** |
| more at short machines | 4,115 | 3,404 | 1,828 | 2,341 | 4,984 | 190,616 |
| shortages with over 1% late | 0 | 0 | 0 | **1** | **1** | **14** |
| `logged`, p50 / p99, ms | 6 / 28 | 5 / 26 | 5 / 24 | 4 / 24 | 5 / 25 | 6 / 280 |
| `replicated`, likewise | 764 / 1,127 | 947 / **1,415** | 762 / 1,146 | 765 / 1,783 | 893 / 1,795 | 982 / **never** |
| `unconfirmed` | 0.001% | 0.003% | 0.008% | 0.75% | 0.57% | **2.64%** |
| the same, outside repair | 0.002% | 0.004% | 0.010% | 0.041% | **0.43%** | **3.21%** |
| `unconfirmed` answers, with nothing apart | 3,860 | 3,777 | 3,953 | 5,713 | 14,884 | 43,605 |
| refused, as judged | 0.001% | 0.002% | 0.005% | 0.006% | 0.000% | 0.57% |
| items refused, with nothing apart | 10,562 | 8,271 | 9,407 | 14,994 | 10,671 | 54,417 |
| `prover_busy` answers | 10,721 | 8,398 | 9,544 | 4,670 | 10,260 | 19,031 |
| answers later than 2 s | 0 | 0 | 0 | 0 | 0 | **1**, at 2.04 s |
| accepted | 1,190,358 | 1,192,649 | 1,191,513 | 1,036,817 | 1,130,870 | 1,147,256 |
| of those, not included | 0 | 0 | 0 | 289, expired | 172, all at hostile relays | 27,842, likewise |
| included over two blocks late | 0 | 0 | 0 | 0 | **5** | **41** |
| a relay's MB/s in, mean / worst | 1.42 / 1.84 | 1.45 / 1.80 | 1.43 / 1.83 | 1.43 / 1.91 | 1.31 / 1.87 | 1.58 / 3.76 |
| out | 1.62 / 2.42 | 1.65 / 2.49 | 1.63 / 2.35 | 1.63 / 2.79 | 1.71 / 18.3 | 1.92 / 16.5 |
| the mean relay's cores, with / without its prover | 0.127 / 0.039 | 0.126 / 0.036 | 0.126 / 0.037 | 0.128 / 0.040 | 0.125 / 0.038 | 0.126 / 0.042 |
| a relay's worst MB | 109 | 109 | 108 | 109 | 111 | 128 |
| a builder's cores, mean / worst | 2.36 / 2.73 | 1.70 / 2.17 | 2.31 / 2.75 | 2.40 / 3.73 | 3.09 / 4.03 | 3.52 / 5.14 |
| of the mean, folds | 1.29 | 0.67 | 1.29 | 1.19 | 1.73 | 1.52 |
| its loop was busy, mean / worst | 18 / 41% | 17 / 43% | 18 / 43% | 22 / 63% | 28 / 69% | 45 / 92% |
| its worst GB | 1.50 | 1.57 | 1.49 | 1.66 | 1.54 | 3.62 |
| its worst MB/s in | 28.7 | 28.1 | 28.6 | 33.8 | 32.3 | 37.0 |
| most feeds | 101 | 101 | 100 | 128 | 128 | 128 |

The run with hostile builders is void also because, at 15 s, 5 builders were on short machines and 11 more were hostile. Among hostile relays two builders were not ready, with no excuse, for 5.4 and 0.7 s after the load had ended.

## What it shows

- **The simulator was close when healthy.** Its rented machines gave [2.07 and 2.77](aligning.md), with and without aligning, and 1,169 and 1,504 ms for `replicated`. The quarter's 1.87 had flattered us.
- **Aligning costs a builder 0.6 core,** nearly all in folds.
- **It does little for the tail at short machines.** Relays there also refuse: 0.7 to 0.9% of all items in the healthy runs, mostly as `prover_busy`, and more with aligning than without. The aligned runs had more short machines too, so we can't tell which is the cause.
- **[Bug 365](bugs/bug-365-each-search-read-a-whole-batch.md) did not show.** With a third of the relays killed, promise 2 held, and 0.75% ended `unconfirmed` where [54d6f77](closing-the-gap.md#all-six-runs-of-54d6f77) had 9%. Builders had their own machines here, and had not there.
- **Hostile relays remain the worst case.** The simulator's 11 s on ample machines gave 2.26. Here a builder's memory and its CPU outside the prover and the loop both grew, the second from 0.6 core to 1.5. No pair was left uncovered. We have not read these runs' profiles.
