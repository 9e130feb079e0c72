# Bug 138: a builder's successor lacked the older batches, and nothing said so

**Found by** a tester of the operator's tools.

**How it showed.** A second builder joined, and when it voted the first left, as the guide allowed. The second had fetched 400 batches of 1,000. The rest were served by nobody, and `batches_missing` was 0 throughout.

**Cause.** That count began at the oldest batch on the disk, and the guide said to wait only for the vote.

**Fix.** Batches that are still to be fetched count as missing, `tidewater status` shows that, and the guide says to wait for it. No command enforces the wait.

**Test.** `TestANewBuilderCountsTheBatchesThatItHasYetToFetch`, in `internal/world/engine/validator`, fails without it.

**Cost.** The alert BatchesMissing fires for a new builder that needs over 15 minutes to fetch.
