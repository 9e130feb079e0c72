# Bug 2156: `verify` succeeded for a batch that was only signed (closed)

**Found by** a review of the promises.

**How it showed.** With no checkpoint, `verify` printed "Not shown to be final" and exited with 0. Go's `Batch` and `Inclusion` returned no error, even with a checkpoint.

**Cause.** The default question was the lesser one.

**Fix.** The command exits with 3, and Go returns `ErrUnknown` and `ErrOnlySigned`, unless the file is shown to be final. `--signed-only` and `Verifier.SignedOnly` ask the lesser question.

**Cost.** A script with no checkpoint needs one, or that flag.

**Tests.** `TestWithACheckpointOnlyAFinalFileExitsWithZero`, and every verdict in client/verify/attestation_test.go.
