# Bug 47: a builder answered 404 for good for a batch that another had

**Found by** the review at 2efa78f.

**How it showed.** After builders had come back on old and empty disks, one never fetched the old batches that the others still served.

**Cause.** The backfill went down until nobody had the next batch, and then on only from its own next file.

**Fix.** At such a hole it asks every builder for the highest batch that it has below, and goes on from there. One that names a batch and doesn't supply it is not asked again in that pass.

**Test.** `TestABuilderFetchesTheBatchesBelowOneThatNobodyHas`.

**Cost.** One small call to each builder for each hole, in each pass. Passes are a minute apart in the end, so a batch that returns with an absent builder is a 404 here for up to that long.

**Attacked** only by reading, by someone who did not write it. A builder that lies about what it has costs a pass one fetch, and can't hide another's offer.
