# Bug 110: tags and pieces take a relay over its bound on bytes (open)

**Found by** whoever fixed bugs 18 and 26, as their cost.

This is what the fixes of [bug 18](bug-18-a-lost-batch-bars-other-items.md) and [bug 26](bug-26-a-final-batch-is-gone.md) cost. It loses nothing.
At the rating, in one mesh, tags add 160 KB/s at each relay and pieces 130 KB/s. The worst relay had 80 KB/s to spare. In shards they add 10 and 130, which is within the bound there.

**Measured,** in simulated heats of 32 s, with the tags and before the pieces. The earlier figures are of older commits and longer runs.

| | worst relay, MB/s in | earlier | bound |
| --- | --- | --- | --- |
| `quarter`: the full rate, 1,000 relays in one mesh | 8.67 | 8.42 | 8.9 |
| two shards of `sharded`, with 5 builders | 1.58 | 1.63, for all 16 | 1.9 |

**`rated` itself was not run, and probably misses the bound now:** it took 8.68 in the simulator and 8.82 on machines, and 0.25 more is 8.93 and 9.07. The bound stays. In `quarter` the worst builder took 43.8 MB/s of its 45, where it took 33.3; tags are too small to explain that.

**The test.** The first one added a notice's bytes to the constant 8.82, so it could not see the mesh's bytes rise or fall. `TestARatedRelayKeepsItsBoundOnBytes`, in the long tier, measures all three parts:
a real relay among 4,000 at its socket (8.41 MB/s), and the notice (1.97 MB) and piece (1.25 MB) of a drafted block of 10 s. A window of 10 s may hold 21 ticks' traffic, which makes 9.15. It fails outright over 9.25.
That factor is an argument, and no measurement: on machines the worst relay took 1.06 times the mean. A simulated mesh of 100 at the full rate was tried in its place, and its worst relay took only 8.47, for a core-minute.

The simulator now counts the pieces too, so its next run of `rated` will have the whole figure.

**Left to try.** A relay could take only a part of the tags in one mesh too, as it does in shards. One code over all relays would make the pieces a twentieth, and needs a new head. Both are needed to come under 8.9.
