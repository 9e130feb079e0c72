# Bug 931: a node that started on a read-only disk exited (closed)

**Found by** [an independent test](../reviews/review-of-disks-clocks-and-recipes.md), on real processes.

**How it showed.** The node exited, and asked whether another node was using its folder. The changelog says that a node whose disk is failing tries again.

**Cause.** The kernel makes a failing file system read-only, and `store.IsDiskFault` did not list that error.

**Fix.** It does. On real processes, a relay and a builder waited on read-only mounts, and were ready 5 s after those became writable. The old binary exited.

**Cost.** A node whose folder is read-only by mistake now logs that again and again, and does not exit.

**Test.** `TestANodeWhoseSyncsFailAsItStartsResumesByItself`, in its third case.
