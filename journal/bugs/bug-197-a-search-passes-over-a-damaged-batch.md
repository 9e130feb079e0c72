# Bug 197: a builder that mended a batch during a search denied its items

**Found by** a tester of the core.

**How it showed.** With over 400 batches, one batch's file was damaged or deleted at a running builder. In 9 of 32 trials the next request for an item in it got 404, or its account's list left it out and did not say so.

**Cause.** A search passes over a batch that is no longer stored. Its callers looked for a hole before and after it, and the batch could be fetched again in between. By reading, a builder's answer to a relay's search had the same hole.

**Fix.** The store counts the batches that it discards. A search during which that count changed denies nothing: a client gets 503, and a relay asks again. It costs nothing else.

**Tests.** `TestASearchThatHasPassedOverADamagedBatchDeniesNothing` and `TestASearchThatMayHavePassedOverABatchDeniesNothing` fail without it. In the first case, on real processes, all 32 trials now gave 503.

**Attacked** by a tester who did not write it. The first case was run once more: all 32 requests after a flip or a deletion got 503, and 16 controls were right. The builder's answer to a relay's search was only read.

The first tester also showed the relay's case on the old code: with one builder, a wiped relay said 404 of its own final item in 19 trials of 20.
With the fix, 19 of 20 were `included`, and one was 503.
