# Bug 2163: a follower passed `/syncz` with batches missing or spoilt (closed)

**Found by** an independent test, on real processes.

**How it showed.** One file of a running follower was deleted, and one spoilt. It passed `/syncz` with a fresh read, and fetched neither.

**Cause.** Only builders looked through their folders.

**Fix.** That loop is now `store.Reviewer`, which both run. A follower also counts a batch that lacks its certificate.

**Cost.** A follower spends up to a twenty-fifth of one core's time on its files, as a builder does.

**Test.** `TestAFollowerFindsFilesThatAreSpoiltWhileItRunsAndKeepsThemUntilItHasOthers`.
