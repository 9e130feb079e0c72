# Bug 632: one polling client kept a relay from saying `final` (closed)

**Found by** an independent inventory of the bugs, which traced the seed `traitors` 82000516 and showed it on real processes.

**How it showed.** A relay reached the builders only through its peers, and a client kept asking it about another relay's item. The client got 503 for all 51 s, and the relay's own included item stayed open.

**Cause.** Such a relay hears what is witnessed only in the builders' denials. A search that finds all its items gathers none. The relay sent an empty search, which does, only if no item was sought. So it could not place the batch, and sought the item again.

**Fix.** If a search has found items and brought no quorum's word, and the relay needs one, the next search is empty.
Builders could instead gather for every find, but then each relay that has a builder would cost them a quorum's messages for nothing.

**Cost.** While such a relay is behind, up to every second search of its is empty.

**Test.** `TestAClientThatKeepsAskingStopsNoRelayFromHearingWhatIsWitnessed`.
