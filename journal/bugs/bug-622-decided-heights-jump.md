# Bug 622: a stream's `decided` heights jumped before any gap (closed)

**Found by** an independent record of what clients sent and got back.

**How it showed.** A builder that had been away for 130 s sent `decided` for heights 1 and 7 to 60, and only then a gap. A client that drops what is only decided at a gap also dropped 54 good events.

**Cause.** The builder saw the jump as a batch was decided, but sent the gap only before the next final batch.

**Fix.** It sends the gap before the first `decided` that follows the jump. It costs nothing.

**Test.** `TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce` now checks where the `decided` events come too.
