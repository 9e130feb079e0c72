# Bug 161: a builder that got only exports stayed ready beside a dead prover

**Found by** a tester who attacked the fix of [bug 131](bug-131-ready-beside-a-dead-prover.md).

**How it showed.** A builder's prover was killed while its pool was empty. New items came only in shards where it had no feed, or its only relay was down.
With no chain it stayed ready, with an empty pool and 404s for acknowledged items: 60 probes of 60, in each of three runs. With a chain and a hung prover it stayed ready, and said 503 of the items. With its prover left alone it had every item.

**Cause.** That fix counted only the checks of feeds' proofs. Other builders' exports are checked elsewhere, and one on which the prover failed was just dropped.

**Fix.** Both kinds of check count. The last one that failed is tried again until a verdict comes.

**Test.** `TestABuilderWithNoFeedIsNotReadyWhileItCanCheckNoProof`, in `internal/protocol/relay`, fails without it.

Those cases now get 503 in every probe, and the builder is ready again once its prover is.

**Cost.** A node whose prover is down holds one export, and asks about it at each tick.

**Attacked** by a tester who did not write it. On real processes a builder that got only exports said 503 in 60 probes of 60 beside a dead or hung prover, in each of three runs. But it is ready at the first verdict once the prover is back, and for up to 5 s then leaves acknowledged items out of its pool and says 404 of them (bug 178).
