# Bug 124: hostile relays' recounts held up honest searches (open in part)

**Found by** someone who attacked the later fixes, by reading.

**How it showed.** Thirty hostile feeds each asked a builder for a census that it no longer had in memory. An honest feed's search then waited for all thirty.
A recount reads 130 s of batches. At the rated load that is 2.6 million items, or about 4 s by the price of a draft, so the search would have waited two minutes. We counted the turns, and did not time them.

**Cause.** Each peer had one turn at the disk, whatever that cost.

**Fix.** After each recount, all the searches that are waiting go before the next.

**Tests.** `TestASearchWaitsForOneRecountAtMost`, and `TestARecountWaitsForOneSearchOfEachPeer` for the other side.

**Cost.** A recount may wait for a round of searches after each recount that is ahead of it.

**Still open.** An honest recount waits for each hostile feed's, as it did. With thirty at the rated load that is two minutes, where a story must end in 25 s. It takes a census that has left the builder's memory, as after a restart or a long absence. `TestAnHonestRecountWaitsForFewHostileOnes` is expected to fail.

**Attacked** by a tester who did not write it, by reading only. A search waits for one recount at most. A hostile search is not always cheap: it reads a batch for each height that it names, until its answer has 256 KB. With few builders that can be over a dozen. It was not timed.

**Left to try.** A builder can't tell whose inquiry is honest, so no order of turns helps. It could keep each census on its disk beside the batch, and recount none.
