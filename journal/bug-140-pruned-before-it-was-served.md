# Bug 140: batches were pruned before anybody could fetch them

**Found by** a tester of the operator's tools.

**How it showed.** Two relays of four were away for 15 minutes, so the chain went on and nothing was served. With `--keep-batches 20`, every builder deleted the first of those batches at 790 s. 217 acknowledged items were in no batch that anybody was ever given. With the default setting it would take 33 minutes.

**Cause.** Pruning went by a batch's date alone.

**Fix.** A batch is also kept until it has been witnessed for 11 minutes, by the steady clock. A builder that restarts doesn't know since when, and takes what was witnessed before as served.

**Test.** `TestABuilderPrunesNoBatchThatClientsCouldNotFetch`, in `internal/world/engine/comet`, fails without it. `TestBatchesThatAreWitnessedLateAreKeptFromThen`, in `internal/world/engine/validator`, has the wait.

**Cost.** While nothing is witnessed a builder's disk grows, whatever it is set to keep. If it fills, the builder stops voting until it has room.
