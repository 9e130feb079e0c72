# Bug 124: hostile relays' recounts held up honest searches (closed)

**Found by** someone who attacked the later fixes, by reading.

**How it showed.** Thirty hostile feeds each asked a builder for a census that it no longer had in memory. An honest feed's search then waited for all thirty.
A recount reads 130 s of batches. At the rated load that is 2.6 million items, or about 4 s by the price of a draft, so the search would have waited two minutes. We counted the turns, and did not time them.

**Cause.** Each peer had one turn at the disk, whatever that cost.

**Fix.** After each recount, all the searches that are waiting go before the next.

**Tests.** `TestASearchWaitsForOneRecountAtMost`, and `TestARecountWaitsForOneSearchOfEachPeer` for the other side.

**Cost.** A recount may wait for a round of searches after each recount that is ahead of it.

**Attacked** by a tester who did not write it, by reading only. A search waits for one recount at most. A hostile search is not always cheap: it reads a batch for each height that it names, until its answer has 256 KB. With few builders that can be over a dozen. It was not timed.

## Recounts held up each other

An honest recount still waited for each hostile feed's: two minutes with thirty at the rated load, where a story must end in 25 s. A builder can't tell whose inquiry is honest, so no order of turns helps.

**Fix.** A builder writes each census to its disk, as its batch is final or once it has made it again. A turn then reads that one file, and no batch. The head's root checks the file, so nothing waits for the write, and a file may be lost.

**Tests.** `TestACensusIsMadeAgainOnlyIfNoTrueCopyWasKept` and `TestABuilderKeepsEachCensusOnItsDisk` fail without it.

**Cost.** About 35 bytes of disk for each item, which is 0.7 MB a second at the rated load, and one more synced file for each block. Its effect on the other writes was not timed.

**What that left.** A builder has no census of a block that it fetched later, until somebody asks. Hostile feeds can have it make each of those once. They can also ask again and again for one that it can't make, since it lacks a batch; or for one of over a million items, which it does not write.

**Attacked** by a tester who did not write it. On real processes every builder's census files were flipped, cut short, swapped or deleted, and a restarted relay's 40 stories still ended rightly within 7 s. A builder whose disk filled, and one that could write no census, both went on and restarted. In 15 minutes at one block a second, the censuses were pruned with the batches.

## No story waits for a recount

**Fix.** Every 8 ticks a relay counts its overdue stories. If verdicts have not ended a quarter of them, it asks for [their fates](bug-476-many-old-stories-at-once.md). Those come from the builders' indexes, by another queue and on another lane.
Hostile feeds can still fill the queue of recounts, within its half of a core.

**Test.** `TestAStoryEndsInTimeHoweverLongItsRecountWaits`. It replaces `TestAnHonestRecountWaitsForFewHostileOnes`, which counted the turns at the disk: here that turn never comes.

**Cost.** Such a story ends 4 to 8 s later than by a prompt verdict.
