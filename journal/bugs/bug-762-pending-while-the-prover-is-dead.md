# Bug 762: a relay whose prover was dead called final items pending (closed)

**Found by** an independent record of what clients sent and got back.

**How it showed.** 20 s after their batch was final, the relay said `covered` of 10 items in 10, while its own fates said `included`. A relay with a full disk did the same.

**Cause.** A story is told as final only once its ending is on the disk. A checkpoint that waited for its proof kept every other save waiting too.

**Fix.** A checkpoint takes the disk, and its stories, only once it has its proof. Endings are saved meanwhile. If an inclusion is still not on the disk after four ticks, the story is a 503 that points to the fates.

**Cost.** A relay whose disk fails says 503 of those stories.

**Tests.** `TestARelayWhoseProverIsDownEndsItsStories` and `TestARelayThatCannotSaveAnEndingDoesNotCallTheItemPending`.
