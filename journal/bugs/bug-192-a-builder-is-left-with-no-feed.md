# Bug 192: a builder that was cut off with its relays is left with no feed

**Found by** the keeper of the list of promises, in `conformance/run two-builders-rolled-back --seed 3096`.

**How it shows.** Half a minute after its last fault, one builder of four had no relay, and got every item from the other builders. Its median wait was 1.7 s, where theirs was 0.35. That took the p99 of all waits to 4.8 ticks, where 4 are promised. No item was over six.
Two other runs had the same state, and kept the bound.

**Cause,** by reading. A builder that is cut off from the others gets no vouchers. Its relays can't tell that from censorship, so they leave it for ten minutes. They forgive a cut only if they have heard no builder since, and they still heard this one.

**Fix.** The first later segment that is vouched for ends the trouble, and the relay then looks back. If its dials to a third of the builders failed or hung meanwhile, which is more than can be hostile, it only doubts the builder for 16 ticks, and then goes back.
It does that once in ten minutes for each builder.

**Tests.** `TestABuilderThatWasCutOffWithItsRelaysGetsThemBack` was the expected failure. `TestABuilderIsExcusedOnlyOnceAndOnlyForACutThatCameAsItWasLeft` is for censors.
The script was played again with that seed, once, and broke only what bug 94 is marked for. Other runs had kept the bound before, so that shows little.

**Cost.** A censor that can time a cut, or that honest builders are slow to answer beside, gets a second turn in ten minutes. Its relay then leaves it as it did the first time.

**What was left.** A second such cut within ten minutes leaves the builder with no feed: `TestABuilderThatWasCutOffTwiceWithItsRelaysGetsThemBack` is expected to fail. By reading, so does a cut too short for a relay to try a third of many builders.

**Left to try.** A builder could earn another excuse by a long run of vouched segments. A censor could then earn further turns too.

**Attacked** by a tester who did not write it. On real processes a builder was cut off with its relays for 15 s, in one run. It had no relay 10 s after the cut healed, and five, as before, after 20 s. No censor was played, and the old code was not run.

**Fixed** by [the budget for repair](../repair-budget.md). A relay never leaves its first builder for want of vouchers, so there is nothing to forgive, and the rules above are deleted. The test of two cuts has lost its mark.
