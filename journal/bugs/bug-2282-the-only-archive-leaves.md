# Bug 2282: the only builder that kept every batch could leave, and every guard passed (closed)

**Found by** an independent test, on real processes.

**How it showed.** One builder kept all, and the others pruned. It left by the guide's steps, and the old batches went with its folder.

**Cause.** The guard asked only whether the builder that stays has what it is itself set to keep.

**Fix.** A builder asks the others for their settings, and its status names those that keep more (`outkept_by`). `submit` refuses to vacate such a seat there, unless it has `--batches-lost`.

**Cost.** A builder that prunes makes one small call to each other in a minute. A hostile builder can claim to keep all, and then only `--batches-lost` removes it. A builder knows nothing of a leaver that has been down since its own start.

**Test.** `TestABuilderKnowsWhoKeepsMoreThanItself` and `TestOnlyABuilderThatKeepsAsManyBatchesAnswersForOneThatLeaves`.
