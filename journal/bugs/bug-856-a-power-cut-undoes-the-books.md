# Bug 856: the paying recipes paid twice after a power cut at the payer (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** The power was cut within 5 s of signing, on ext4. The next run signed again, and 500 lines made 1,000 payments.

**Cause.** By default SQLite commits by deleting its journal, and does not sync the folder afterwards. The journal came back, and undid the record of what was signed.

**Fix.** `PRAGMA synchronous = EXTRA`.

**Cost.** One more sync for each commit.

**Test.** `test_a_commit_also_syncs_its_folder` checks only the setting, since a real cut needs a loop device. The first case now pays once.
