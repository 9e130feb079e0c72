# Bug 146: evidence from a pruned batch was 503, and not 404

**Found by** a tester of clients and connectors.

**How it showed.** Builders said that they had lost the commit, and to try again, of a batch that was itself 404.

**Cause.** The batch's tree was still in the cache, so nothing looked for the batch.

**Fix.** If there is no commit, the answer is the batch's own, at no cost.

**Test.** `TestEvidenceFromAPrunedBatchIsNotFoundThoughItsTreeIsKept` fails without it.

**Attacked** by a tester who did not write it. The first case, on real processes, no longer shows: nearly 200 requests for evidence from pruned batches got 404, or the evidence itself, and none 503.
