# Checks at 3ba6743

All are on real processes, on one machine of 32 cores, once each unless they say otherwise.

## The main job

`smoke`, `one-machine` and `shards-local` pass with every verdict, at a p99 of 1.07, 1.72 and 1.53 ticks.
On a quiet machine, 5d0383a8 and ce32e83f took turns at `one-machine` with seed 90217. So the fixes, and the lab's tracing, cost nothing that shows at this size. That scenario has no chain.

| | 5d0383a8 | ce32e83f |
| --- | --- | --- |
| the wait's p99, ticks | 1.76; 1.74; 1.74 | 1.75; 1.74; 1.74 |
| the worst pair | 2.79; 2.22; 2.20 | 2.82; 2.20; 2.77 |
| `replicated`, p99, ms | 929; 922; 921 | 925; 922; 923 |
| the mean relay's cores | 0.213; 0.209; 0.210 | 0.211; 0.210; 0.209 |

## An upgrade

Four relays and four builders of 5d0383a8 were killed under load, with items pending, and started on their folders with this commit. All 5,809 acknowledged items were included, and no check of the 22,868 answers broke.

## A loss that was the checker's

An outside checker twice said that an item which a builder had announced was never included, after its relay was wiped. Twenty runs with four wipes each showed that three more times.
The checker took a bundle as announced once its first item was, and its clients sent single items of earlier bundles again. So when a `logged` bundle was lost with its relay's disk, as it may be, one resent item made the whole bundle look announced.

Twenty more runs judged each item by its own announcement. None of 206,735 was passed over. The 12 that the old rule would have flagged were never announced themselves, and the first item of each one's bundle was included alone.

The same runs showed [bug 882](../docs/known-issues.md) often: a relay calls a `logged` copy of an included item pending, even after it has told that item's fate. 5d0383a8 does too.

## Not traced

- The first new batch after every builder's wipe is final about 2 s later than at 5d0383a8, so `stale-relay-first` fails in the outside check. `builders-disks` fails there too, as it does at 5d0383a8.
- `a-builder-too-thin-for-the-exports` breaks one bound with seed 3, in the simulator. Its own seed passes.
- In a soak with the `free` prover on two cores, 34 answers took over 2 s.
