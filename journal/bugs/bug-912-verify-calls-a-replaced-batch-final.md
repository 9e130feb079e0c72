# Bug 912: `verify` calls a replaced batch final (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After `--renew`, or the cure for a fork, `verify --checkpoint --heads-from` said `Final` of all 16 files from the discarded branch. Within the fault model, a batch that was replaced before it was witnessed has a commit too, and a hostile builder can serve it.

**Cause.** Hashes were followed only for former builders' batches. One by the present builders needed only a height and a time that fit below the checkpoint.

**Fixed with `--heads-from`,** and in Go with `Tracing`. Every file below the checkpoint is traced. It is `not valid` if the hashes lead to another batch, and `not shown to be final` if they are withheld.
That costs the headers between the file and the checkpoint, and a builder that is down now makes the status 3 where it was 0.

**What is left.** Offline, or above the checkpoint, a replaced batch still passes. No verifier can do better with those inputs: the file and the checkpoint can be the same bytes whether or not the batch is later replaced, if it is above the checkpoint, and below it only the headers in between tell.
Relays' pledges are MACs, which show a stranger nothing. Printing `Signed` for every such file would be true, but would take back the promise that evidence verifies offline.
A cure needs new evidence, such as a quorum's signatures on "witnessed", in a new kind of file.

**Test.** `TestAReplacedBatchIsNotFinal` fails without the fix, and its offline case is expected to fail.
