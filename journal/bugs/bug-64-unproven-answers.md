# Bug 64: unproven answers were bounded for each feed, and not in all

**Found by** the review at 2efa78f.

**How it showed.** With every feed answering heavily and proving nothing, a builder's heap was 1,235 MB, and a faster line would have made it 3 GB.

**Cause.** Each of 128 feeds could have 16 MiB held on its word, and twice that with what it had been asked for.

**Fix.** Beyond 1 MiB each, peers share 192 MiB, and those with a strike half of that. Answers on their way may add 1 MiB each, and half as much again to what is shared.

**Test.** `TestAllPeersTogetherCanMakeUsHoldOnlySoMuch`. In `go test ./internal/lab/siege -bench Siege/heavy-answers -benchtime 60x` the heap is now 372 MB.

**Cost.** Hostile feeds that have no strike yet can fill what is shared, for 16 ticks. Meanwhile an honest feed's row of over 1 MiB may have to wait.

**Attacked.** Someone who did not write it ran heavy answers beside a pool that was full. No honest cell was late; for the heap, see [bug 15](bug-15-a-backlog-is-no-flood.md).
