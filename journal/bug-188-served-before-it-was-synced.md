# Bug 188: with no chain, a batch was served before it was durable

**Found by** a developer, when `TestDamagedBatchesThatNobodyElseHasAreReportedAndLeftOut` failed once on a slow disk.

**How it showed.** A builder served batch 4, and its list then lacked that. A power cut at that moment would have given the number to another batch.

**Cause.** A file can be read as soon as it has its name. The folder is synced after that, and only then is the batch listed.

**Fix.** It serves only what is listed. That costs the time of one sync.

**Test.** `TestWithNoChainABatchIsNotServedUntilItsFolderIsSynced` fails without it.
