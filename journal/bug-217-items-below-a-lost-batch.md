# Bug 217: one lost batch kept a wiped relay from telling of its items in earlier ones

**Found by** a tester of the core.

**How it showed.** One batch was lost everywhere, and a relay was wiped. It told of its items above that batch and in it, but said 503 of all below, which builders still served: 3 runs of 3, and for as long as it was watched.

**Cause.** A builder gives evidence only from its unbroken run of batches, and went by the notices' tags only for items that it had not found. One that it found below the run had neither.

**Fix.** It goes by the tags for those too, and never denies them. It costs nothing.

**Test.** `TestASearchTellsOfAnItemBelowALostBatch` fails without it. In the first case, on real processes, the relay now told every one as included.
