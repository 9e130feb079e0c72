# Bug 754: a builder denied pending items that it had announced (closed)

**Found by** an independent record of what clients sent and got back.

**How it showed.** While a builder left or changed its key, the others said 404 of up to 21 in 500 items that their streams had just called covered, and left those out of `/v1/pool`.

**Cause.** The leaver's segments come as orphans. A builder announced those, but its lookups and lists read only its live segments. A twin's orphans would have stayed hidden until their batch.

**Fix.** The pool, an item's story and a segment's page all include orphans. Rivals share a name, so the pool's order and its cursor now have the digest too.

**Cost.** Each page of the pool sorts the orphans that follow its cursor. A cursor from an earlier release is refused.

**Tests.** `TestABuildersPoolListsTheOrphansThatItHasAnnounced` and `TestTheItemsOfSegmentsWithOneNameAreAllFoundAndListed`.
