# Bug 365: each search that found an item read a whole batch

**Found by** [`sharded-faults` on 128 machines](../results/sharded-faults-3.json), as "a relay gave an item up early (583)". In that run 9% of the requests for `replicated` ended `unconfirmed`.

**What clients heard.** That verdict is given only for the answer `undecided`, which says that the item may be included. The report's five examples are new items at restarted relays, taken 14 to 17 s after the restart
and still undecided 8 to 11 s later. A relay in a shard lacks the other shards' tags, so after a start it calls such items undecided until builders have searched for them. The records of the other 578 were not kept.

**Cause.** A builder works on one search at a time. For each that found an item, it read that batch, hashed its 200,000 bodies, built their tree and went over them twice.
The 1,320 restarted relays all had such searches, and every other search needs the denials of a quorum, so it waited at 27 such queues. An item whose search is late gets included meanwhile, which makes that search a slow one too.

| measured in that run | |
| --- | --- |
| builders' tasks on that lane that took over 175 ms | 2,470, and none in a healthy run |
| time on that lane, for each builder | 25 s, and 0.3 s in a healthy run. The load ended 23 s after the restart |
| `writeFound`, in 36 builders' profiles | 425 s of CPU, a tenth of all |

A request for `replicated` waits while its item is undecided. Restarted relays had about 76,000 of those in the 23 s, and 51,303 requests ended unconfirmed. That fits, but is not traced.

**Fix.** `chain.BatchCache` keeps the batches that searches have lately read, with their trees and the places of their items. It goes by a head's hash, so it never shows a replaced batch.

| one search of a batch of 200,000 items, in one process, with no disk | the first | each later one |
| --- | --- | --- |
| before | 123 ms | 137 ms |
| after | 178 ms | 3.9 ms |

The times include the asker's check, and the answers have the same bytes. It did not show [at full size](../one-second-on-real-machines.md) afterwards, in one run where builders had machines of their own. The simulator is no check of it, since its builders keep decoded batches.

**Cost.** 90 MB for each such batch, up to 256 MiB, until 40 ticks after the last find: see [bug 366](bug-366-searches-add-to-a-full-builder.md). Searches that go round more batches than fit are slower than before, by the first column.

**Not tried.** Denials in a queue of their own would not wait for evidence, but the 33 restarted feeds of a builder would still wait 13 s for theirs. Builders could name a height with no evidence, but that trades a proof for their word.

**Wrong guesses.** Syncing endings at once, dating a start by a quorum, and the quorum of denials for a stale roster. The slow code is older than those.

**The audit** had one verdict for this delay and for `undecided` after a plain acceptance, and counted both as timing. The delay now has its own words, and the other is a verdict of safety.

**Tests.** `TestRelaysThatRestartTogetherCostABuilderOneReadOfABatch`, which saw 100 reads before, and `TestASearchShowsTheBatchThatHasReplacedACachedOne`.
