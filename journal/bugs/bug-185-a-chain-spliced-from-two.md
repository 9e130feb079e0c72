# Bug 185: a builder served a chain that was spliced from two witnessed branches

**Found by** a tester of the operator's tools.

**How it showed.** After a fork as in [bug 135](bug-135-a-witness-that-has-forgotten.md), one branch had run for 170 s when a builder returned with the other. It raised no alarm, and served its own old batches as final beneath the others' new ones.

**Cause.** After so long it begins a new ledger, and its follower never sees the link. It took the new tip for its own witnessed height before it had fetched what lay between.

**Fix.** A builder's witnessed height stays until the backfill has looked for the link. If the next notice names another batch, it stops with the alarm, once that branch is witnessed too.
At first it stopped for any rival, and a pass that nobody answered counted as a look. A tester saw both by reading. `TestAPassThatNobodyAnswersDoesNotCountAsALookForTheLink` is for the second.

**Test.** `TestTheBackfillFindsOutThatTheChainDoesNotComeAfterAWitnessedBatch`, in `internal/world/engine/validator`, fails without that look.

**Cost.** A builder that is back after over 130 s deals the batches that it catches up with, until that pass ends.

**Still open.** If no builder has the link any more, and too few have the height below it, nothing shows the fork: `TestAForkShowsThoughNoBuilderHasTheLink`.

**Attacked** by a tester who did not write it, before those two mends. On real processes the first case now ends in the alarm within 6 s, and the builder says 503; so it did twice when the other builders were stopped as it fetched. A builder that was killed or paused for 170 s with no fork raised no alarm, and served the right batches. It stops too if the rival is not witnessed, and then no builder serves the witnessed batches, as it did before the fix; by reading, a first pass that fails to get the link would still hide the fork.

## Both branches, until the pass ends

The backfill takes one batch at a time, so on slow links the builder served both branches for a long while.

**Fix.** A builder that leaps from its witnessed batch serves nothing above that, and says 503 for lists and stories that are not final. That ends when a quorum of builders, itself included, show no other head at that height; or else when the backfill has looked for the link.
A quorum have signed the other branch, so while they have that height, no quorum is without a rival.

At first it always waited for the backfill. With no fork, a builder that had been away for 175 s then still served nothing new 25 s after its start, where it had taken 6 s.

**Tests.** `TestABuilderThatLeapsToAnotherBranchServesNothingOfThat` and `TestABuilderThatHasLeaptWaitsForTheBackfillOnlyIfOthersShowARival` fail if the builder holds nothing back. They are of the validator; what clients get was checked on real processes only.
There, with round trips of 100 to 200 ms, a builder came back after 165 s to another branch. Before the fix it served both from 5 s after its start until the watch ended at 20 s. After it, it served only its own. With no fork it served the newest batch after 5.4 s. That was one run of each.

**Cost.** One more call to each builder after a leap. If too few answer it, nothing new is served until the backfill has looked.

**Left to try.** If the others have pruned or lost the link, a builder holds the same bytes and gets the same answers with a fork as without. It could then serve none of its older batches, but every builder that was away for longer than the others keep batches would withhold true ones for good.
Or builders could keep every head for ever, which would leave only the link that is lost. Neither was built.

**Attacked** by a tester who did not write it. On real processes a builder came back after 150 s to another branch, three times, once with another builder dead and once with a second kill: it served nothing of that branch, and raised the alarm. The machine was very busy, and the build before served none of it either in its one run, so this does not show that the fix was needed. With no fork, a builder that had been killed or paused for 142 s served the newest batch within 2 s (three runs, with the fix before it was merged).

## With no link, but a rival

If only the next notice was gone, the others could show a rival of the builder's own batch, and it went on all the same once the backfill had looked.

**Fix.** After a pass that has not brought the link, it asks each builder once what that has as witnessed at its own height. If over a third name one other head, an honest one does, and it stops with the alarm.

**Test.** `TestAForkShowsWithNoLinkIfOverAThirdOfTheBuildersHaveAWitnessedRival` fails without that, and has a liar too. It was not run on real processes.

**Cost.** One more call to each builder after such a pass, which a silent one can draw out to 3 s. By reading, a fork is still missed if too few answer just then.

**Tried, and not kept.** A builder that had leapt kept its witnessed height, and served nothing above it, until it had the link or a quorum showed its own head. To have no head of that height no longer counted.
`TestAForkShowsThoughNoBuilderHasTheLink` then no longer showed the bug. But both cases of the test above that have no fork failed: the builder never took the tip for its own.
So any builder that was away for longer than the others keep batches would serve nothing new, for good. To withhold its older batches instead, and to keep every head for ever, were not built.

**Attacked** by a tester who did not write it. On real processes a builder came back after 150 s to another branch whose next notice had been deleted everywhere, twice, once with another builder paused. It served nothing of that branch, raised the alarm, and raised it again after a restart; the build before served both branches with no alarm, in one run. With the same hole, a paused builder and no fork, it raised no alarm and served new batches within 3 s, in one run.

## Closed: builders keep every head

A builder now serves only what hashes link to its tip, and prunes no head: see [heads.md](../heads.md). One builder's heads show the fork, however old it is. If a head is lost everywhere, nothing below it is served.
The two calls that asked for rivals are gone. `TestOneBuildersHeadsShowWhetherThereIsAForkThoughTheBatchesArePrunedAndAnotherLies` and `TestBelowALostHeadNothingIsServedUntilItTurnsUp` replace their tests, and the expected failure.
