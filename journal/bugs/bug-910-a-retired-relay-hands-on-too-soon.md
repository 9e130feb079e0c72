# Bug 910: a retired relay said that it had handed on what no builder had (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A relay was cut off and retired, and went on logging items. As soon as it heard of its retirement it said `handed on`, though it had reached no builder. Its operator stopped it, as the guide says, and the items ended as `never`.
A retired relay with an open story of a `replicated` item never said `handed on` at all.

**Cause.** `Relay.HandedOn` went by the stories alone. A relay whose term is over calls the stories of its estate `lost`, which counted as ended, and hears the end of no other.

**Fix.** It also asks `Custody.Owes`, and a relay whose term is over goes by that alone.
At first that went by the estate. [A later test](../reviews/review-of-handing-on-and-older-fixes.md) found that a fast clock empties the estate, and that it lacks what is only replicated.
Now such a relay owes until the longest life has passed on its steady clock, and each of its segments has expired or been ended by the chain.

**Cost.** Such a relay hears no voucher, so it hands on only when those items have expired, which takes up to 120 s, and never within 120 s of its start or of its clock being set.

**Tests.** `TestARelayWhoseTermIsOverHasNotHandedOnWhatNoHeirHas` and `TestARelayWhoseTermIsOverHandsOnThoughItsStoriesStayOpen` each fail without their part of the fix.
So do `TestAFastClockHandsNothingOnAtARelayWhoseTermIsOver` and `TestARelayWhoseTermIsOverHasNotHandedOnWhatIsOnlyReplicated`.
