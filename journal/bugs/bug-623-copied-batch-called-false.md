# Bug 623: `verify` called a batch false that was copied as the guide advised (closed)

**Found** by an independent test of the operator's procedures, on real processes.

**How it showed.** The guide said to copy a builder's batches for more history. `verify` exited with 1, which means false, for a `*.batch` file from the folder.

**Cause.** A stored batch has a frame, and its commit is in another file. The guide did not say how to copy.

**Fix.** The guide says to fetch batches from the API. `verify` names a stored file for what it is, says where to get the batch, and exits with 3, since it can't tell.
Taking the frame off was tried. It gains nothing: without its commit, nothing shows a batch to be the chain's.

**Test.** `TestVerifyDoesNotCallABatchFromABuildersFolderFalse` failed without the fix.

**Cost.** None. A file that was copied alone still can't be verified.
