# Bug 830: a delay of over 3 s between builders halted the chain

**Found by** an independent test of the core, once, on real processes.

**How it showed.** Each of two sites had one shard and two builders. What one site sent to the other took 3.5 s. No block came for 90 s, and all 119 `replicated` items expired. At 2a9c06a it was all 116.

**Cause.** The delay's onset was a silence of over 3 s, which ended the builders' links. A new handshake took 7 s of its 8, and succeeded. But the first Beat took 3.5 s more, so the link was ended as silent, again and again.
Neither site then had the other's segments. By reading, a voter could not fetch them from the proposer either, since a call has 5 s to open.

**Fix.** Between builders, a link's first Beat has 10 ticks. That is more than a crossing can take if a handshake succeeds.

**Test.** `TestBuildersKeepALinkWhoseFirstBeatIsSlow`. On real processes the first case now loses none, and a block comes about every 30 s.

**Tried, and not needed:** more time for a call to open. With it, blocks came just as often.

**Cost.** A builder keeps a new link for 5 s, and not 3, if a cut begins just as the link comes up.

**What is left.** An item with less life than such a block takes can still expire. A delay of over 4 s lets no handshake end, and so is a cut.
The test's proxy answered TCP's own handshake at once. Where that is delayed too, a round trip of over 1.4 s is a cut already.
