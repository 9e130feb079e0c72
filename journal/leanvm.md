# The full load on leanVM's timings

**Problem.** `rated` is faster than any published prover. We wanted 20,000 items/s with a p99 of 3 s on one that is published. We first missed that, with 3.4 s. [It is now 2.6 s](#with-a-short-critical-path).

## The profile

We read these in two revisions of the README of leanEthereum/leanVM. They are for its `experimental` prover, on a whole M4 Max.

| | time | proof | check |
| --- | --- | --- | --- |
| 2 proofs to 1 | 134 ms | 260.0 KiB | 8.8 ms |
| 16 proofs to 1 | 538 ms | 295.5 KiB | 13.1 ms |

`leanvm` is the line through those two: 76 ms, and 29 for each input. It has the larger proof and the slower check. A hash costs 1.15 µs, from the same page's 869,028 Keccak permutations a second.

**The profile probably flatters it.** Both figures take inputs of code rate 1/4 and give a proof of rate 1/2. Ours must fold their own output again, and the page gives no time for that.
We could not date the revisions. Another one (02a78b3), which does not name the experimental prover, gives 309 ms for two proofs at rate 1/4.

## Simulated

[The scenario](../experiments/provers/leanvm.toml) has 20 s of load, and each node has its own machine. **A core here is a whole laptop.** Each row is one run, on a draft of the aligned schedule.

| size | tick, s | a builder's cores: given, used | p99, s | what broke |
| --- | --- | --- | --- | --- |
| a quarter | 1 | 8, 4.1 | 3.9 | 1.4% refused or unconfirmed |
| a quarter | 1 | 16, 4.1 | 4.0 | the same |
| a quarter | 0.75 | 16, 7.3 | 3.6 | six ticks, and 9% |
| a quarter | 0.5 | 32, 16.5 | 3.6 | six ticks, and 39% |
| a quarter | 1 | 48, 7.3 | 3.2 | |
| a quarter | 0.9 | 64, 8.2 | 3.0 | bytes into a relay |
| a quarter | 0.8 | 64, 9.2 | 2.9 | six ticks, bytes, and 0.5% |
| **full** | **1** | **48, 8.2** | **3.4** | 0.18% |
| full | 0.9 | 64, 9.0 | 3.2 | six ticks for 1,288 pairs, bytes, and 0.27% |

At full size the mean relay used half a laptop, and the busiest 11. A builder aligns its feeds only if it could fold them all at once, which here takes about 40 laptops that are mostly idle.
The shares are after the first 10 s. Over the whole of the bold run, a tenth of the requests for `replicated` ended unconfirmed. We did not trace why the start is so much worse.

## With a short critical path

The tail was the busiest relays' items, whose bundles missed their closing. At a quarter size, with the bold row's tick and cores:

| | p99, s |
| --- | --- |
| [closer slots, and last bundles](short-critical-path.md) | 3.16 |
| and the prefold | 3.04 |
| and [bundles that narrow as the closing nears](gateways.md) | 2.49 |

[At full size](results/simulated-leanvm-1.json) the p99 is 2.63 s, and every promise and bound held. The hardware is as above: each builder is given 48 laptops and uses 8.5, and each relay is given from 2 to 11, by its load.
That run still failed, since 5% of the requests for `replicated` ended unconfirmed during the launch. Simulated builders [could answer no search](bugs/bug-240-too-many-unconfirmed.md) then.
Now that they can, [it passes](results/simulated-leanvm-2.json), with 2.67 s and none unconfirmed.
