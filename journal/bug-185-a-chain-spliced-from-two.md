# Bug 185: a builder served a chain that was spliced from two witnessed branches

**Found by** a tester of the operator's tools.

**How it showed.** After a fork as in [bug 135](bug-135-a-witness-that-has-forgotten.md), one branch had run for 170 s when a builder returned with the other. It raised no alarm, and served its own old batches as final beneath the others' new ones.

**Cause.** After so long it begins a new ledger, and its follower never sees the link. It took the new tip for its own witnessed height before it had fetched what lay between.

**Fix.** A builder's witnessed height stays until the backfill has looked for the link. If the next notice names another batch, it stops with the alarm, once that branch is witnessed too.
At first it stopped for any rival, and a pass that nobody answered counted as a look. A tester saw both by reading. `TestAPassThatNobodyAnswersDoesNotCountAsALookForTheLink` is for the second.

**Test.** `TestTheBackfillFindsOutThatTheChainDoesNotComeAfterAWitnessedBatch`, in `internal/world/engine/validator`, fails without that look.

**Cost.** A builder that is back after over 130 s deals the batches that it catches up with, until that pass ends.

**Still open.** It serves both branches' batches until then. If no builder has the link any more, nothing shows the fork: `TestAForkShowsThoughNoBuilderHasTheLink`.

**Attacked** by a tester who did not write it, before those two mends. On real processes the first case now ends in the alarm within 6 s, and the builder says 503; so it did twice when the other builders were stopped as it fetched. A builder that was killed or paused for 170 s with no fork raised no alarm, and served the right batches. It stops too if the rival is not witnessed, and then no builder serves the witnessed batches, as it did before the fix; by reading, a first pass that fails to get the link would still hide the fork.

**Left to try.** It could serve none of its older batches while the link is missing. Every builder that was away for longer than the others keep batches would then withhold true ones. It was not built.
