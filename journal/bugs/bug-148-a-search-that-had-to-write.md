# Bug 148: with a full disk, every lookup of an item could be 500

**Found by** a tester of the core.

**How it showed.** A builder's disk filled between storing a batch and indexing it. Every `/v1/items/{id}` was `internal` until there was room, also for old items.

**Cause.** A search could read a batch's table only from the disk.

**Fix.** A table that the disk refuses is searched in memory, and written when there is room.

**Test.** `TestAFullDiskFailsNoQuery` fails without it.

**Cost.** Up to four tables in memory, of 7 MB each at the rated load. Any more are made again for each search.

**Attacked** by a tester who did not write it. With real full disks, by a seed that had shown it, none of 10,606 questions got 500. Nor did 116 lookups at builders that were full, in two other runs. Nothing showed that a table was refused in those runs.
