# Bug 642: a stray file name kept a node from starting (closed)

**Found** by an independent test of the builders, on real processes.

**How it showed.** With `replicas/._NAME.replicas`, as a copy made on a Mac leaves, a builder exited with status 1.

**Cause.** The replicas, and a relay's items and stories too, failed at a name that did not begin with a number. One that did, such as `NAME copy.items`, was taken for a damaged file of the log.

**Fix.** One function lists a journal's files, and takes only the names that a journal gives.

**Test.** `TestStrayFilesBesideAJournalAreIgnored` failed without the fix. On real processes the builder now becomes ready.

**Cost.** None.
