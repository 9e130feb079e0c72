# The collapse at full size

At dc2b026 `sharded.toml` failed on real machines with no fault and no attacker, after it had passed in the simulator. Three runs in a row, on the same 128 machines of 8 cores, which nobody had picked over:

| report | commit | wait, p99, ticks | pairs late or never covered | refused | links that builders hung up |
| --- | --- | --- | --- | --- | --- |
| [sharded-11](results/sharded-11.json) | dc2b026 | infinite | 2,424,016 | 3.8% | 138,550 |
| [sharded-12](results/sharded-12.json) | ca3703d | 3.35 | 3,961 | 0.4% | 598 |
| [sharded-13](results/sharded-13.json) | dc2b026 | 7.75 | 716,650 | 3.1% | 69,382 |

Hosts stole 7% of the machines' time on average, and up to 38% of one machine's. ca3703d's earlier passes had been on the best 128 of 160.

## Where the cores went

These are from the runs' profiles and metrics, in the order above. The causes are our reading.

| | dc2b026 | ca3703d | dc2b026 |
| --- | --- | --- | --- |
| a relay's cores without its prover | 0.046 | 0.032 | 0.042 |
| a relay's tick fold, from asking to its end, ms | 110 | 72 | 96 |
| ticks that relays skipped | 7,437 | 1,172 | 5,796 |
| cores of the 16 builders whose hosts stole little | 2.57 | 1.54 | 2.36 |
| of those: exports, in seconds of CPU | 1,071 | 665 | 970 |
| patches | 281 | 47 | 267 |
| handshakes | 70 | 1 | 39 |
| batches' pieces | 44 | 0 | 37 |
| builders that were shedding work at the end | 18 | 0 | 7 |

**The trigger was probably the relays' copies.** Four peers synced each segment with a 128 KB proof. Relays were not profiled, but they took 0.35 to 0.48 core more on each of their machines, which had been 74% busy.
The first late items were of relays on the machines that lost most to their hosts.

**The amplifier was that lateness made work.** A relay took late vouchers for censorship, and linked to other builders. Builders' places filled, so newcomers were refused after their handshakes or evicted others.
A segment with two builders was exported twice, and one with none by several stand-ins. So exports came later, and vouchers with them. A short builder stopped exporting and then declined half of its feeds,
which moved its load to the others. And builders asked each other for patches of what was late, though most of it was on its way. ca3703d has the first of these loops too, but had the spare CPU to stay out of it.

## Our wrong guesses

- That a pass in the simulator with `--machines` said something about CPU. [It priced a step at a tenth of its cost](simulator-prices.md).
- That three passes on chosen machines showed the design to fit. The audit now has a rule for machines as they come, and results on chosen ones don't count.
- That a storm was reproduced by a small scenario with 250 relays. It collapsed only with handshakes at four times their price, so it overweighted dials, and underweighted exports and patches.
