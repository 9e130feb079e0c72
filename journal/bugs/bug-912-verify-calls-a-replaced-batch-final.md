# Bug 912: `verify` called a replaced batch final (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After `--renew`, or the cure for a fork, `verify --checkpoint --heads-from` said `Final` of all 16 files from the discarded branch. Within the fault model, a batch that was replaced before it was witnessed has a commit too, and a hostile builder can serve it.

**Cause.** Hashes were followed only for former builders' batches. One by the present builders needed only a height and a time that fit below the checkpoint.

**Fixed with `--heads-from`,** and in Go with `Tracing`. Every file below the checkpoint is traced. It is `not valid` if the hashes lead to another batch, and `not shown to be final` if they are withheld.
That costs the headers between the file and the checkpoint, and a builder that is down now makes the status 3 where it was 0.

**Offline, or above the checkpoint,** a replaced batch still passed. The file and the checkpoint can be the same bytes whether or not the batch is later replaced, and relays' pledges are MACs, which show a stranger nothing.

**Fixed.** A commit alone is now only `Signed`. Hashes count only from the checkpoint itself: a first trial followed them from the history's newest head, which whoever serves the history can take from a replaced branch.
[An attestation](../attestations.md) gives `Final` back offline, and with a checkpoint `Signed` exits with 3.

**Tests.** `TestAReplacedBatchIsNotFinal` and `TestWithACheckpointOnlyAFinalFileExitsWithZero` fail without the fix.
