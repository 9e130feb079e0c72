# Bug 202: batches did not count as missing while their only holder was slow

**Found by** a tester who attacked the fix of [bug 177](bug-177-batches-of-a-builder-that-is-down.md), by reading.

**How it showed.** The only builder that had some batches answered, but sent them too slowly. After one pass a new builder said that it lacked nothing.

**Cause.** Only silence kept a batch from being taken for pruned.

**Fix.** So does any builder's word that it has the batch.

**Test.** `TestBatchesCountAsMissingWhileTheirOnlyHolderIsSlowToSendThem`, in `internal/world/engine/validator`, fails without it. The fix was not run on real processes.

**Cost.** One more small call to each builder when a batch fails to come. A hostile builder can keep the count up, as it could by silence.

**Attacked** by a tester who did not write it. Only read. Nothing was found.

A later tester, who did not write it, read the fix as an attacker, and found nothing by reading.
