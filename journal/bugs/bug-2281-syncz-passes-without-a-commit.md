# Bug 2281: a builder passed `/syncz` without a batch's commit (closed)

**Found by** an independent test, on real processes.

**How it showed.** A notice had a flipped bit at three builders. They passed a fresh read, the operator wiped the fourth, and the commit was lost.

**Cause.** `Missing` counted only the batches' own files.

**Fix.** It counts each batch that lacks its file or its notice, or that no heads lead down to.

**Cost.** After a start, a builder fails `/syncz` until it has read its heads.

**Test.** `TestADamagedFileThatNobodyElseHasIsKeptAndMissed`.
