# Bug 2164: `roster submit` at a follower removed the only builder that had some batches (closed)

**Found by** an independent test, on real processes.

**How it showed.** The builders that stayed lacked two batches. `submit` at a follower removed the one that had them.

**Cause.** The guard read the follower's own count of missing batches.

**Fix.** Only a builder can answer for a leaver, so `submit` refuses any other node, unless it has `--batches-lost`. Passing on the upstream's count was not built: that upstream may be the leaver, or another follower.

**Cost.** A builder's leaving must be submitted at a builder's API.

**Test.** `TestOnlyABuilderThatKeepsAsManyBatchesAnswersForOneThatLeaves`.
