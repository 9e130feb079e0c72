# Bug 167: a salvage looks like an overload

**Found by** a tester who attacked the fix of [bug 126](bug-126-a-removal-dated-in-the-past.md), which brought it.

**How it showed.** Four relays took 95 items a second, at a rating of 100. The builders were killed for 40 s as they voted on the removal of one. Its keepers then salvaged about 780 items.
That took 30 s, in which 112 and 144 valid items were refused as `over_rating`, in two runs. All that was acknowledged was included. With the same halt just before the vote, none got that refusal. At 33 items a second of 40, 12 did.

**Cause.** Each keeper carries every item, and declares it as demand. That is an overload, which shuts the clients out and stops the salvage, again and again.

**Test.** `TestASalvageHasNoClientRefusedWithinTheRating` is expected to fail.

**Tried, and not kept.** Salvaged items take tokens, but count as no demand. The test then passed, and on real processes nobody was refused for the rating and the salvage took 15 s.
But the relays carried about 250% of the rating meanwhile, since a gate refills its spare while it sees no demand. By reading, peers that sign rivals could so take an honest keeper past its allowance, and have its clients' acknowledged items deferred. A refusal is the lesser harm.

**Left to try.** The keepers of a segment could take turns, and leave out what a notice shows to be included. Or a salvage could take only what the network's demand leaves of the rating, and be slower still.
