# Bug 485: the audit saw `replicated` before the builder had the item (open)

**Found** in three heats of [the race with bundles](../the-race-with-bundles.md#what-went-wrong), on real processes at 5bfc017. They had 48,000 to 64,000 items a second on too few cores, one builder, no chain, and items that lived 4 to 5 s.

**How it shows.** The audit said of 15,250, 34,500 and 250 items that they were called `replicated` before the builder had them.

**Not traced.** Either a relay's answer was wrong, or the starved lab saw the builder's coverage late or not at all.
The audit allows the lab one tick to hear of coverage, and in these heats its clients were up to a second late, or more. So the lab is the likelier cause.

**Test.** None yet.
