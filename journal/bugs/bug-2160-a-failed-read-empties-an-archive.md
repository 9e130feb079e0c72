# Bug 2160: one failed read made a follower delete its only copies (closed)

**Found by** an independent test, on real processes.

**How it showed.** A follower with `--keep-batches 0` started once while its certificates could not be read. It deleted every batch, said nothing, and passed `/syncz`.

**Cause.** Its start looked for the newest batch with a certificate, and deleted all above that, whatever the error. The code took it that all can be fetched again, which is false once upstreams have pruned.

**Fix.** No failed read deletes a file (`store/aside.go`). Every deletion in a node was read:

| where | before | now |
| --- | --- | --- |
| a follower's start | deleted the batches above the last readable certificate | keeps and withholds them, and reports damage; it does not start on a disk that reads nothing |
| a follower's read | deleted a damaged or unreadable file | sets it aside, tries it again at each search and start, and counts it as missing |
| a follower's pruning | went by a floor that upstreams could raise | deletes only what its own setting lets go |
| a follower's note of a fork | was ignored if it could not be read | stops the follower all the same |
| a builder's read | deleted a damaged batch or notice | sets it aside until a sound copy is stored |
| a page of heads, at any role | was deleted if damaged, and overwritten with fewer heads if unreadable | is set aside, and read beside the new page until that is full |
| a builder that goes back to another branch | deleted a notice that it could not read | sets it aside with its batch |
| the index and the censuses | are made again from the batches | unchanged |
| a relay's log, notices and pieces, and the roster | are kept, or are replaced by a sound copy | unchanged |

**Cost.** A damaged file takes its space until it is replaced or pruned.

**Test.** `internal/node/archive_test.go`, `TestADamagedFileThatNobodyElseHasIsKeptAndMissed` and `TestAPageThatCannotBeReadIsNotLostToAWriteOfOneHead`.
