# Bug 850: a node whose disk failed as it started stayed down (closed)

**Found by** an independent test of [bug 209](bug-209-a-name-that-was-never-synced.md)'s fix. The guide was then changed to allow it, and an independent list of the promises named that as a weakening.

**How it showed.** A node that started while its syncs failed exited with status 1. With no supervisor it stayed down after the disk was mended, and its `logged` items could expire.

**Cause.** A start must make durable what it finds, and had no way to wait for that.

**Fix.** A start that fails by an I/O error or a full disk is logged, and tried again every second. The node serves nothing meanwhile, as before. Any other failure still ends the process.

**Cost.** A supervisor sees a process that passes no probe, in place of one that exits.

**Test.** `TestANodeWhoseSyncsFailAsItStartsResumesByItself` fails without the fix.
