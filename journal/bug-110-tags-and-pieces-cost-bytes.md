# Bug 110: tags and pieces take a relay over its bound on bytes (open)

**Found by** whoever fixed bugs 18 and 26, as their cost.

This is what the fixes of [bug 18](bug-18-a-lost-batch-bars-other-items.md) and [bug 26](bug-26-a-final-batch-is-gone.md) cost. It loses nothing.
At the rating, in one mesh, tags add 160 KB/s at each relay and pieces 130 KB/s. The worst relay had 80 KB/s to spare. In shards they add 10 and 130, which is within the bound there.

**Measured,** in simulated heats of 32 s, with the tags and before the pieces. The earlier figures are of older commits and longer runs.

| | worst relay, MB/s in | earlier | bound |
| --- | --- | --- | --- |
| `quarter`: the full rate, 1,000 relays in one mesh | 8.67 | 8.42 | 8.9 |
| two shards of `sharded`, with 5 builders | 1.58 | 1.63, for all 16 | 1.9 |

**`rated` itself was not run, and probably misses the bound now:** it took 8.68 in the simulator and 8.82 on machines, and 0.25 more is 8.93 and 9.07. The bound stays. `TestTheTagsOfARatedBlockFitInARelaysBoundOnBytes` is the expected failure: it measures a notice's bytes for each item, and adds them to the 8.82, which makes 8.98. It fails outright over 9.0. In `quarter` the worst builder took 43.8 MB/s of its 45, where it took 33.3; tags are too small to explain that.

The simulator now counts the pieces too, so its next run of `rated` will have the whole figure.

**Left to try.** A relay could take only a part of the tags in one mesh too, as it does in shards. One code over all relays would make the pieces a twentieth, and needs a new head. Both are needed to come under 8.9.
