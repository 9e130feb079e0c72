# Bug 53: former builders can mislead a node that has no checkpoint (open)

**How it shows.** A quorum of former builders can mislead a new or wiped node that has no checkpoint, while genesis is within the trusting period; and old evidence can't be judged once the builders have changed. `TestANodeWithOnlyGenesisTakesNoFalsePastFromAFormerQuorum` shows the first. `conformance/outside/run former-builders` shows the second.

**Cause.** A node with only genesis is a light client with nothing newer to go by, and a former quorum still has its keys.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** have an empty folder need a checkpoint once the builders have changed.
