# Bug 192: a builder that was cut off with its relays is left with no feed (open)

**Found by** the keeper of the list of promises, in `conformance/run two-builders-rolled-back --seed 3096`.

**How it shows.** Half a minute after its last fault, one builder of four had no relay, and got every item from the other builders. Its median wait was 1.7 s, where theirs was 0.35. That took the p99 of all waits to 4.8 ticks, where 4 are promised. No item was over six.
Two other runs had the same state, and kept the bound. `TestABuilderThatWasCutOffWithItsRelaysGetsThemBack` shows the state.

**Cause,** by reading. A builder that is cut off from the others gets no vouchers. Its relays can't tell that from censorship, so they leave it for ten minutes. They forgive a cut only if they have heard no builder since, and they still heard this one.

**Left to try.** Nothing has been built. A relay could forgive a builder once, if it could reach no other when it left. An attacker who can time a cut would get a second turn at censoring it.
