# Bug 980: a retired node took a file that it could not read for empty (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A relay was killed with five logged items, and retired. It started again while its log gave read errors for 5 s, and exited with 2, after which no supervisor restarts it. All five items ended as `never`. A removed builder did the same with its replicas.

**Cause.** Opening the log or the replicas passes over an unread file, and `hasEstate` looked only at what was read.

**Fix.** An unread file counts as something to hand on. The node runs, and takes the file up once it can be read. The first case then lost 0 of 5.

**Cost.** Such a node runs, not ready, though the file may hold nothing alive.

**Test.** `TestARemovedNodeDoesNotTakeAFileThatItCannotReadForEmpty` fails without the fix.
