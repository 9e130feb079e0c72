# Bug 140: batches were pruned before anybody could fetch them

**Found by** a tester of the operator's tools.

**How it showed.** Two relays of four were away for 15 minutes, so the chain went on and nothing was served. With `--keep-batches 20`, every builder deleted the first of those batches at 790 s. 217 acknowledged items were in no batch that anybody was ever given. With the default setting it would take 33 minutes.

**Cause.** Pruning went by a batch's date alone.

**Fix.** A batch is also kept until it has been witnessed for 11 minutes, by the steady clock. At first a builder that restarted took all that was witnessed as served, and could delete it at once.
It now saves each minute how long it has served which heights, in `note` beside its notices, and counts only time for which it ran. It prunes then too, since no block may come to a full disk.

**Test.** `TestABuilderPrunesNoBatchThatClientsCouldNotFetch`, in `internal/world/engine/comet`, fails without it. `TestBatchesThatAreWitnessedLateAreKeptFromThen`, in `internal/world/engine/validator`, has the wait, and with restarts it failed before the second fix.

**Cost.** While nothing is witnessed a builder's disk grows, whatever it is set to keep. If it fills, the builder stops voting until it has room. The wait is up to 13 minutes, and a minute more for each restart. A wiped builder prunes nothing for that long.

**Attacked** by a tester who did not write it. The first case no longer shows on real processes: every batch was served, and no acknowledged item was missing. But builders that restarted just after the relays' return deleted batches that they had served for seconds, in two runs of two, and stories stayed `undecided`.
With a build of the second fix, made before it was committed, they kept them all, and those stories ended. Full builders still pruned as they started.

**Attacked** by a tester who did not write it. On real processes, batches that were witnessed 15 minutes late outlived a builder's restart, but a builder that then joined or was wiped skipped them and reported none missing, so the guide's procedures lost them in two runs of two (bug 172). A builder that restarted about every 50 s had pruned nothing after 18 minutes; one whose disk filled with unwitnessed batches pruned 12 to 14 minutes after they were served or it restarted, in three runs, and a fourth ended first.
