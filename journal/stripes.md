# Other builders pass on a large export

**The problem.** At 100,000 items a second the busiest relay has 1.7 MB in a tick. Its builder's 39 copies of that export take 0.66 s of a line of 1 Gbit/s, and a tick is 0.5 s.
The simulator had not shown it, since it gives a builder 1 Gbit/s for each 20,000 of the rating. **The floor** is each body once out of its builder.

## The options

| | |
| --- | --- |
| Plain stripes, and asking for those that don't come, as for [blocks](a-block-once.md) | Not built. One silent bearer costs every export a pause and a round trip. |
| Whole segments down a tree | Not built. It needs the same timeouts, and each hop stores megabytes before it forwards them. |
| **Stripes of an erasure code, of which two thirds are enough** | Half as many bytes again, for large exports only. Nobody waits for a third of the bearers. |

The encoded message is what is cut, so stripes know nothing of exports, and the proof goes as before. A stripe is known by its hash, and needs no numbers that a restart could confuse.
A bearer sends 38 copies of bytes that it can't read, so a hostile dealer could use up every line. Equal shares would starve the gateway's builder, which is the one that needs them. So credit follows the segments that a dealer is the first to export.

## What each change gains

**Simulated,** one seed: the first 14 s of `large.toml` with 1,000 relays, and with builders' lines held to 1 Gbit/s by leaving out `builderSize` in `sim/host.go`. Gateways leap from nothing, so the first seconds weigh heavily.

| | wait, p50 and p99, ticks | `unconfirmed` | six ticks |
| --- | --- | --- | --- |
| before | 1.91; 5.99 | 15% | broken |
| stripes alone | 1.75; 6.02 | 8.4% | broken |
| and room in an export for a third of the rating | 1.61; 4.17 | 2.1% | broken |
| and no second export of what a nearer builder serves: **the design** | 1.46; 3.00 | 0.13% | kept |
| the design without stripes | 1.70; 5.07 | 13% | broken |
| the design at 5 Gbit/s | 1.29; 2.90 | 0.011% | kept |
| the design, with 12 builders that withhold from 5 s | 1.68; 4.01 | 2.4% | **broken:** 1,171 pairs, by 0.3 tick at most |

From the fifth second the design's p99 is 2.1 to 2.4. An export is rebuilt about 55 ms after its head comes, and 120 at worst. With 4,000 relays, the first 10 s kept the five promises, at a p99 of 3.37.
On real processes, 31 builders on four cores took 5,000 items a second from one gateway in stripes, and passed the audit. That shows no speed.

**A wrong guess: that stripes would be enough.** An export's room followed a gateway's mean, to spare the line, so its first segments went by the mesh.
And with under about 2,000 relays each feeds two builders, which both exported it. The second earned no credit, so its stripes were not borne, and everybody pulled them. Both changes apply only above a rating of 41,666.

## What is left

- **Withholding builders** are [bug 1940](bugs/bug-1940-late-beside-withholding-builders-under-the-large-load.md). Pulls began at once, before any dealer lacked credit. Patches split the builders into groups, and we guess that the hostile ones are then over a third of a group's bearers. Bearers need not be recipients; that is not built.
- **Shared machines.** `large-on-8-cores.toml` has 4,000 relays. Simulated for 14 s with `--slowness 1.2` and the same lines, 50,000 a second on 160 machines kept the five promises in a void run, with a p99 of 4.4 and 2.5% refused.
  100,000 on 200 machines collapsed, with a p99 of 14 and 48% refused. We did not trace that.
- The simulator's pieces take no time on a line. They are 26 MB/s more for each builder.
