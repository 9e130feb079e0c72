# Bug 888: a revocation undid the next holder's move

**Found by** [an independent test of retired keys](../reviews/review-of-appeals-and-retired-keys.md), on real processes.

**How it showed.** The builders signed `roster revoke` for a seat that had a new holder. That holder moved, and then the revocation was granted. The seat was back at its old address, and nobody was told.
By reading, a holder that changed its key or left made the revocation void, so the retired key kept its rights.

**Cause.** A revocation repeated the entry that its signers saw, and the builders' requests overrule a holder's changes.

**Fix.** It has no entry, and leaves the seat as it is. Also, `roster remove` of a vacant seat now points to `roster revoke`.

**Test.** `TestARevocationNeitherUndoesTheNextHoldersChangeNorIsVoidedByIt`.

**Cost.** It changes what a revoking change holds, within data format 7.
