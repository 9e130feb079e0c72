# Bug 6: one proposal made every builder spin for ever

**Found by** the review at 2efa78f.

**How it showed.** A block whose head gave up a loss until the time -1 halted the chain. The builders used a core each, and said that they were ready.

**Cause.** A voter fetches what the proposer claims to have for as long as its own gap exceeds that claim. No gap at all exceeds -1, and there was nothing to fetch.

**Fix.** The loop goes on only while there is a gap, its context lasts, and each turn leaves less lacking.

**Test.** `TestNoBuilderVotesForABlockWithAnyFieldWrong`, in `internal/world/engine/comet`, has that value now, and hangs the old code. `extremes_test.go` vets each extreme of each field of a head.
On real processes, the height now went from 6 to 29 in the 45 s after that proposal.

**Cost.** None.

**Attacked.** Someone who did not write it read both loops, and ran the test that vets each extreme of a head. Nothing hung.
