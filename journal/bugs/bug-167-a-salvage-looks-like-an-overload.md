# Bug 167: a salvage looks like an overload (fixed)

**Found by** a tester who attacked the fix of [bug 126](bug-126-a-removal-dated-in-the-past.md), which brought it.

**How it showed.** Four relays took 95 items a second, at a rating of 100. The builders were killed for 40 s as they voted on the removal of one. Its keepers then salvaged about 780 items.
That took 30 s, in which 112 and 144 valid items were refused as `over_rating`, in two runs. All that was acknowledged was included. With the same halt just before the vote, none got that refusal. At 33 items a second of 40, 12 did.

**Cause.** Each keeper carries every item, and declares it as demand. That is an overload, which shuts the clients out and stops the salvage, again and again.

**Test.** `TestASalvageHasNoClientRefusedWithinTheRating` is expected to fail.

**Tried, and not kept.** Salvaged items take tokens, but count as no demand. The test then passed, and on real processes nobody was refused for the rating and the salvage took 15 s.
But the relays carried about 250% of the rating meanwhile, since a gate refills its spare while it sees no demand. By reading, peers that sign rivals could so take an honest keeper past its allowance, and have its clients' acknowledged items deferred. A refusal is the lesser harm.

**Also tried,** in that test with the load kept up: 345 void items that live a minute, at 92% of the rating.

| | refused | salvaged |
| --- | --- | --- |
| as it is | 148 | all, in 15 s |
| each relay takes a third of what demand leaves of 112% of the rating | none | 4 a second, so about 160 expired |
| the three share the items out by ID | 74 | 243 in 5 s, and the other 102 never |
| both | none | 243 in 30 s, and the other 102 never |

The 102 are about one relay's share, and nobody stood in for it. Turns that were mended for that would still have half as many refused, or be slower than a short life allows: near the rating there is no room for both.
A client can send a refused item again, and has been promised an acknowledged one. So none was kept.

**Left to try.** Turns in which a keeper stands in for a silent one would halve the refusals. Nothing that we know of ends them without letting acknowledged items expire, or passing the rating.

## Fixed

One heir carries each item, where every keeper did. Half of its rate counts as no demand, and what it takes beyond that is at most 5% of its shard's rating. [heirs.md](../heirs.md) has the trials.
The test now passes, and also requires that every void item arrives. This was not run again on real processes.
