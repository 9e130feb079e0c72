# The log

## The problem

Success may be answered only when the item is on disk with a proof, and a proof is 128 KB. The busiest relay at rated
load takes 160 items a second, so it writes 21 MB/s of data that is needed for about three seconds: until a checkpoint
covers the item with one proof of the relay's whole column. [acknowledgement.md](acknowledgement.md) says why the proofs
are logged at all. This page is about what they are logged in.

The starting design said Pebble. But a log-structured merge tree writes a value to its write-ahead log, and again to a
table if it is still there when the memtable fills.

## The options

`go test ./experiments/ack -run '^$' -bench ProofLog -benchtime 4000x -count 2` syncs 4,000 proofs one at a time, and
forgets all but the newest 80 after every 320. Pebble is v2.1.7 without compression, and deletes by range.

| store | bytes written per byte logged | sync p50 | sync p99 (two runs) |
| --- | --- | --- | --- |
| Pebble, 4 MB memtable (its default) | 2.43 | 0.6 ms | 6.8, 6.7 ms |
| Pebble, 64 MB memtable | 1.56 | 0.6 ms | 6.3, 6.6 ms |
| Pebble, 256 MB memtable | 1.05 | 0.6 ms | 2.3, 1.7 ms |
| **append-only files, deleted whole** | **1.00** | 0.5 ms | 4.2, 4.2 ms |

The machine was a shared 32-core VM, heavily loaded (load average 80), with a virtual disk. The first column doesn't
depend on that; the times do, and show no winner.

Pebble writes each proof once only if its memtable is as large as a relay's whole memory budget of 250 MB. We never look
a proof up by key, so we would pay for an index that nothing reads. The starting design's own trials had ruled out
tidwall/wal and raft-wal, which returned bad data. So `internal/world/store` has files of its own, and keeps the part of Pebble that we
wanted most: `vfs`, whose crashable and failing file systems run under the real code.

## What is on disk

| file | holds | deleted when |
| --- | --- | --- |
| `N-X.items`, up to about 8 MB | sequence number, body and proof of each accepted item | a synced checkpoint covers its last item |
| `checkpoint` | the relay's own live segments, their one proof, and the last sequence number that they replace | renamed over by the next |
| `N-X.stories`, up to about 1 MB | the stories that changed, one record for each checkpoint | 12 minutes after its last item's expiry |
| a builder's `HEIGHT.batch` | one batch | pruned by height |

Every record has a 24-byte header with checksums (`frame.go`). A stored batch has one too, so fetch a batch from the API,
not from the folder, to verify it.

- **Group commit has no timer.** A group is whatever arrived during the last sync, so a lone item waits for nothing.
  Checkpoints are written by another goroutine, and never stand between an item and its answer.
- **A torn tail is told from corruption.** Each header says how much of its file had been synced before it, and an empty
  record follows each sync. Unreadable bytes that a later header vouches for are corrupt: they are logged, counted and skipped.
  Any others were never confirmed to anybody. Reading goes on at the next good header, so a flipped bit costs one record.
- **Corruption doesn't stop a relay from starting.** The other records are still promised to somebody, and peers have
  most of what was lost. A folder from another network does stop it.
- **A file is never written again after an error.** Linux may mark the pages of a failed sync clean, and the next sync
  would then succeed without them. The next group starts a new file, which is also all that recovering from a full disk takes.

## What we got wrong at first

Both were found by rereading the first version, not by a run. Each now has a test that fails without its fix.

- **What a killed process leaves is readable, but not durable.** A restarted relay would have found an unsynced item,
  told a retrying client that it was accepted, and lost it at the next power cut. Opening now syncs any file that doesn't end in a mark.
- **A log that filled its own disk could never empty it**, since only a checkpoint freed space, and a checkpoint needs space.
  Now, after three minutes of failed checkpoints, the items from before them have all expired, and are deleted anyway.

## How we know

| test | what it does |
| --- | --- |
| `TestPowerLossAtEveryStep` | cuts the power before each of 151 writes, syncs, renames and deletions, over three lives of one log; each time with 0, 50, 95 and 100% of the unsynced blocks surviving |
| `TestEveryDiskErrorIsSurvived` | fails each operation in turn, once or until further notice, then cuts the power, heals the disk, and goes on |
| `TestEveryFlippedBitIsReportedAndCostsAtMostOneRecord`, `TestAFlippedBitIsReportedAndNeverServed` | every synced bit of a small file; a sample of every file of a real log |
| `TestACopyOfALiveFolderOpens` | 200 copies whose files come from different moments, as a backup's would |
| `FuzzScan`, `FuzzRecords` | 1,000,000 and 340,000 inputs, no failure |

To see that these can fail, we broke the store in eight ways, one at a time: no sync of the data, of a new file's entry, of a
rename, of a new folder, or at recovery; appending after an error; deleting one item too many; deleting after a failed
checkpoint. Each was caught.

## Limits

- A write that failed may have reached the disk. The item was refused, yet may be carried after a restart.
- If the last group of a file is corrupted *and* its mark and its line in the manifest were lost to a power cut, it passes for a torn tail, and is not reported.
- A file that was short or gone went unnoticed, until [damage.md](damage.md) added a manifest.
- A corrupt checkpoint loses the whole column from this disk, not one record. Peers still hold it.
