# Bug 128: a former builder denied final batches

**Found by** a tester of the operator's tools.

**How it showed.** The only builder was replaced, or one of two left. Until it was stopped, the old process gave an empty list, a 404 and an old `latest` for batches that were final. Once, the one that stayed gave a short list as it resumed from a pause.

**Cause.** A builder is caught up when a quorum say that they know no more. It counted itself whether or not its key had a seat, and took the quorum of the newest roster, which may not be in force yet. So it was a quorum of one.

**Fix.** Only the builders that vote on the next block count.

**Test.** `TestABuilderIsCurrentOnlyOnTheWordOfThoseWhoVoteOnTheNextBlock`, in `internal/protocol/witness`, fails without it.

In both first cases the former builder now says 503.

**Cost.** None.

**Attacked** by a tester who did not write it, on real processes. Neither first case shows. A builder that had left also said 503 to every question after a restart, and on an empty folder with and without `--join`.
