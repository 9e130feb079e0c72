# Bug 2241: a wiped builder replaced the pieces of its newest final batches at once

**Found by** reading, in a search for other causes of [bug 2310](bug-2310-a-recut-that-breaks-off.md). It was shown only in a unit test.

**Cause.** A builder took a batch for old only if it had found that on its disk. After a wipe it dealt up to four batches below the tip as new, though they were final. If the group had changed, and the deal broke off, neither cut might rebuild them.

**Fix.** A final batch up to the tip that a builder first catches up with is dealt as an old one, so its pieces are staged. This goes by what the builder knows to be witnessed when it deals.

**Cost.** One more round trip for each of those batches.

**Test.** `TestAWipedBuilderReplacesNoPieceOfAFinalBatchAtOnce`.
