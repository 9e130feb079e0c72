# Bug 716: a client could make a twin's rival count as a voucher (fixed)

**Found by** an independent test of the fix for [bug 604](bug-604-a-rival-in-no-notice.md), by reading. It was shown on the tags alone, with chosen digests. No real collision was computed.

**How it would show.** Builders have one twin's segment. The other twin asks about its own segment of that name, counts their answers, and says `replicated` of items that no builder has. It never salvages them.

**Cause.** An answer for an old segment bound only the first 8 bytes of the digest. A client can work out the digest that a quiet relay will give an item in a tick. So about 2^32 tries find two items, one for each twin, whose segments share those bytes. Twins and hostile clients are both within the fault model.

**Fix.** The version is the first 8 bytes of the segment's ordinary MAC, which only the relay and the builder can work out. To forge an answer that counts as a voucher takes all 16 bytes again.

**Test.** `TestARivalWhoseDigestIsNearlyTheSameShowsAsARival` fails without the fix. Both kinds of answer now have vectors, which the Python reading of the protocol checks too.
Bug 604's first case was played again on real processes, with a chain and without, and every item arrived.

**Cost.** One more hash at each end for such an answer.
