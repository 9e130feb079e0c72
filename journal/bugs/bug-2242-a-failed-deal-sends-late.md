# Bug 2242: a deal that had failed could replace a piece of the next

**Found by** an independent test of [long deals](../long-deals.md), by reading. It was then shown in a unit test, and not on real processes.

**Cause.** A deal tries a failed relay again while it waits for others, and such a try lived for 15 s after the deal had failed. By then the batch could have been cut for the group without its newcomers, and counted as dealt. The late piece replaced one of that cut.

**Fix.** When a deal fails, its tries send nothing more. What they have sent is ahead of the next deal's pieces on the stream.

**Cost.** None was found.

**Test.** `TestADealThatHasFailedReplacesNoPieceOfTheNext`.
