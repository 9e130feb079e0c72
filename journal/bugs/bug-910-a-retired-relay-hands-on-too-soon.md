# Bug 910: a retired relay said that it had handed on what no builder had (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A relay was cut off and retired, and went on logging items. As soon as it heard of its retirement it said `handed on`, though it had reached no builder. Its operator stopped it, as the guide says, and the items ended as `never`.
A retired relay with an open story of a `replicated` item never said `handed on` at all.

**Cause.** `Relay.HandedOn` went by the stories alone. A relay whose term is over calls the stories of its estate `lost`, which counted as ended, and hears the end of no other.

**Fix.** It also asks `Custody.Owes`, which is true while the estate has anything. A relay whose term is over goes by that alone.

**Cost.** Such a relay hears no voucher, so it hands on only when those items have expired, which takes up to 120 s.

**Tests.** `TestARelayWhoseTermIsOverHasNotHandedOnWhatNoHeirHas` and `TestARelayWhoseTermIsOverHandsOnThoughItsStoriesStayOpen` each fail without their part of the fix.
