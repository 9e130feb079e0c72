# Bug 605: after a read error that passed, the log's numbers were used twice (closed)

**Found** by an independent test of what the code assumes of its disk, on real processes.

**How it showed.** A relay could not read its `checkpoint` at one start, logged an item, and was killed. The next start could read the file, and passed over the item's intact record. Its fate was `never`, in 4 runs of 4.
Once in seven runs a `replicated` item also vanished at a builder whose newest file of replicas had been unreadable for one life.

**Cause.** A start took a failed read for damage, and damage for the end of a file. It gave the file's numbers out again, and deleted the file within seconds.
When a relay's checkpoint came back, it seemed to cover the new records. When a builder's file came back, its higher numbers hid the next file's replicas. A test of the store confirmed this second cause.

**Fix.**

- A relay's start that finds any damage begins a new *era*, which is the high bits of its numbers. The era is the name of an empty file, so no failed read can hide it. A checkpoint covers only records of its own era.
- A file that gave a read error stays for the 11 minutes that stories do, and a checkpoint is set aside and not replaced. A later start that can read them takes their items up again.
- A builder's numbers count its milliseconds, so they can't leap. Its manifest has the last one, in what was padding. If that is lost too, a file's replicas beyond the next file's first number are passed over, so that only the unreadable file pays. Such a file stays for an item's longest life.

Deleting the unreadable checkpoint before the first append would have been shorter, but it makes a passing error a lasting loss. Refusing to start is [bug 33](bug-33-unreadable-sector.md).

**Tests.** `TestACheckpointThatComesBackHidesNoLaterItem`, `TestAReadErrorThatPassesLosesNoItem` (every kind of file, with a crash before and after a checkpoint), `TestAReadErrorThatPassesLosesNoReplica`
and `TestAFileOfReplicasThatComesBackHidesNoLaterOneThoughTheManifestWasLost` each failed without the fix. On real processes the first case's item is now included.

**Cost.** After damage each record has five more bytes. After a read error a relay keeps up to twice its stories, and a builder two minutes of replicas. The data format [had to rise](bug-731-an-old-release-passes-over-items.md).
A running node does not try such a file again, which is [bug 734](bug-734-a-file-is-tried-only-at-a-start.md). Until it restarts, it reports the damage, and a relay says `lost` of the file's items.
