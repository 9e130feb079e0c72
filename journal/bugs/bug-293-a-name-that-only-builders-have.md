# Bug 293: the outside check owed a relay a segment that no relay had (closed)

**Found by** the first run of the long tier, at 6ef1988. It was a fault of the tests, and none of a node.

Mending bug 290 let `no-chain` reach a verdict, and it broke promise 34 in both of two runs: a wiped relay said 404 of a segment.
The record of the second shows why. The segment was closed 0.7 s before every node was killed. Its origin had it only as logged items, and carried those again under a new name. Builders brought the old name back from their replicas.
The judge took a builder's announcement after the restart to mean that relays held the segment, which was true while relays kept the copies. The 404 was true. The first run kept no record; its names were also from three ticks in a row.

The judge no longer owes a relay a name from before such a restart if its origin had carried all its live items again, and no relay has served the name since. The new name is owed as before, and builders owe both.
The first version excused more: a model that reviewed it by reading showed that one shared item, or a later renaming, would have hidden a false 404.
