# Bug 892: on a nearly full disk each cover pushed out the last (closed)

**Found by** an independent test of the covers, on real processes. No release had it.

**How it showed.** Two groups each had one relay of three up, with 110 MB free, at a rating of 20. Stories became final through those relays' covers. Then every builder, and most of the only other group that had pieces, was wiped.
Eleven final batches, under a minute old, were gone, in two runs of two. With ample disks all came back.

**Cause.** A relay's own pieces always have some room. Covers had none on such a disk, unless the network's pieces can be over 8 MiB. The relay confirmed each all the same.

**Fix.** A relay takes no cover unless its disk has as much room for covers as its own pieces need.

**Cost.** With such disks `final` stalls as it did before covers, which is [bug 26](bug-26-a-final-batch-is-gone.md). The first case now does so: its first story did not become final.

**Test.** Relays [now take no cover at all](bug-920-a-quarter-of-a-group-made-a-deal.md): `TestNoRelayTakesACoverFromABuilderOfAnEarlierRelease`.
