# Bug 202: batches did not count as missing while their only holder was slow

**Found by** a tester who attacked the fix of [bug 177](bug-177-batches-of-a-builder-that-is-down.md), by reading.

**How it showed.** The only builder that had some batches answered, but sent them too slowly. After one pass a new builder said that it lacked nothing.

**Cause.** Only silence kept a batch from being taken for pruned.

**Fix.** So does any builder's word that it has the batch.

**Test.** `TestBatchesCountAsMissingWhileTheirOnlyHolderIsSlowToSendThem`, in `internal/world/engine/validator`, fails without it. The fix was not run on real processes.

**Cost.** One more small call to each builder when a batch fails to come. A hostile builder can keep the count up, as it could by silence.

**Attacked** by a tester who did not write it. Only read. Nothing was found.

A later tester, who did not write it, read the fix as an attacker, and found nothing by reading.

**Attacked** by a tester who did not write it. On real processes a wiped builder fetched old batches over a line of 30 KB/s in one run and 90 KB/s in another. In about 1,650 samples of its status it never said that it voted and lacked nothing while it lacked some. Three builders had the batches, not one, and while it did not yet vote its count was at times too low.
