# Bug 2322: a restarted relay forgets that the chain is slow (open)

**Found by** an independent test of the fix for [bug 2121](bug-2121-replicated-behind-full-blocks.md), on real processes.

**How it shows.** Builders' syncs took 900 to 950 ms, and all relays were restarted 30 s into the load. In 2 runs of 6, items with the default life expired after 5 or 6 honest blocks: 680 and 20, of which 480 were `replicated`.
None expired in 4 runs without the restart. So few runs don't prove that the restart is needed, but with it relays accepted about 40% more.

**Cause.** What a relay has seen of the chain's pace is only in memory. After a start its recovered segments count as new, so it accepts for two more slow blocks on top of its backlog.

**Tried.** [Ageing each segment by its row](../results/segments-aged-by-their-rows.patch). Nothing expired in 3 runs on real processes, which chance alone would give about one time in three.
But a row's age includes the time for which the relay was down, and a relay that has just started knows nothing of the chain. With the patch, `TestNoBlockMayOvertakeAPendingSegmentOfTheSameLife` fails on a new refusal after its restart. We did not keep it.

**Left to try.** Age a recovered segment only once a block has left it out after its vouchers, and take the first gaps from the kept notices.

**Test.** `TestARestartedRelayIsStillBehindWhileBlocksLeaveItsItemPending` is expected to fail. It shows that the relay forgets, and not the expiry.
