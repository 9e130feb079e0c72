# Bug 921: a batch was called lost while relays with its pieces were away (closed)

**Found by** reading the fix of [bug 868](bug-868-pieces-are-cut-for-absent-relays.md), and shown in a unit test. It was not run on real processes.

**How it showed.** A group had grown from one relay to seven. Three had their pieces of a batch that needed four, and a fourth was away. `InReach` said that those away could not matter.
The builder then no longer awaits the batch, so it tells clients of a gap. It deletes nothing, and goes on asking.

**Cause.** It counted relays that claimed a piece, against what the founding group would need. A group that had shrunk, or one lying relay, did the same.

**Fix.** It fetches the pieces, whose labels say how many their deal needs. It waits while the relays that are away could complete any deal.
`Survey` also goes by the founders, but a count that is too low only makes it seek a batch in vain.

**Cost.** The pieces of a batch that can't be rebuilt are fetched twice in each try. While a relay is away, a builder may say for longer that it is still fetching.

**Test.** `TestRelaysThatAreAwayAreAwaitedForTheCutThatABatchHas` fails without the fix, in all three cases.
