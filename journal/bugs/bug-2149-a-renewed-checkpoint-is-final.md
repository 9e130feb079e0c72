# Bug 2149: `verify` said `Final` on a renewed checkpoint (closed)

**Found by** a review of the promises. It is the rest of [bug 912](bug-912-verify-calls-a-replaced-batch-final.md).

**How it showed.** With a checkpoint from `--renew`, `verify` said `Final` of its batch with no attestation. That batch may yet be replaced.

**Cause.** Hashes from any checkpoint counted. A node's own checkpoint is of a witnessed batch, and a renewal need not be.

**Fix.** A checkpoint with an operator's date or starts in it links nothing. An attestation still gives `Final`.

**Cost.** Such a checkpoint needs an attestation.

**Tests.** `TestARenewedCheckpointShowsNoBatchToBeFinal`.
