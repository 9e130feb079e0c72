# Bug 2303: a hard link brings the word for a launch back

**Found by** an independent test of the fixes of bugs 987, 984 and 92, on real processes.

**How it showed.** A backup from before the launch, made with `cp -al`, began a second chain after the loss of every disk. So did a plain copy on a file system that keeps no dates of birth.

**Cause.** The word names its own file's birth. A hard link is that very file, and with no such dates every file is born at 0.

**Fix.** The builder spoils the text before it deletes the file. The second case is an old disk that doesn't show, as every copy is on such a file system, so the guide has `LAUNCH` deleted after a restore.

**Test.** `TestNoHardLinkKeepsAWordThatHasServed`.
