# Bug 188: with no chain, a batch was served before it was durable

**Found by** a developer, when `TestDamagedBatchesThatNobodyElseHasAreReportedAndLeftOut` failed once on a slow disk.

**How it showed.** A builder served batch 4, and its list then lacked that. A power cut at that moment would have given the number to another batch.

**Cause.** A file can be read as soon as it has its name. The folder is synced after that, and only then is the batch listed.

**Fix.** It serves only what is listed. That costs the time of one sync.

**Test.** `TestWithNoChainABatchIsNotServedUntilItsFolderIsSynced` fails without it.

**Attacked** by a tester who did not write it. On real processes, with each sync slowed by 150 ms and five kills, none of 147 answers gave a batch that the list lacked, against 152 of 155 before the fix. No served batch changed. Power cuts were not tried.
