# Bug 26: a final batch was gone for good if a quorum's disks were lost (open in part)

**How it showed.** Every builder that had a batch lost its disk. Stories still said `included`, and finally, but every builder answered 404 for the batch, and for its items.

**Cause.** Only builders stored batches. Relays drop a segment when its notice comes, and kept only [its items' tags](bug-18-a-lost-batch-bars-other-items.md).

**Fix.** Relay r is in the group of builder r mod the number of builders. Each builder deals each finalized batch, with its whole notice, among its group, in Reed-Solomon pieces of which any half rebuild it.
It seals each piece with a secret from its key, so with an empty disk it can still tell true pieces from false, and no head had to change. Relays keep the newest 64 MB on their disks, and none in memory.
When a quorum lack a batch or a notice, each builder withdraws it from its own group, checks it against the head, and serves it to the rest. That may hold up the chain for 10 s. What is left then comes by the backfill.

| other ideas | why not |
| --- | --- |
| each origin keeps its own settled segments | The batch needs every segment, so one dead or hostile origin spoils it. |
| every relay keeps its shard's settled segments | 780 MB a relay in one mesh. It lacks the proof, the order, and what a hostile origin gave only to builders. |
| one code over all relays, under a root in the head | A twentieth of the bytes. But every batch then needs the pieces of many builders' relays, and every verifier a new head. |

**Tests.** `TestAFinalBatchOutlivesTheBuildersDisksWithinTheHorizon`, in `node`, was an expected failure. It now also restarts one relay and wipes the other. Package `deposit` has those of hostile relays and dealers.

On real processes, `conformance/outside/run all-builders-wiped` broke no promise, where it broke 28 and 35. Nor did `all-builders-rolled-back` or `builders-old-and-empty`, and `builders-forget-a-decision` and `stale-relay-first` broke only what other bugs do: one run each, on busy cores. Conformance's `builders-disks` now destroys the pieces too, so that it still sees a loss.

**Cost.** By arithmetic, at the rating a relay takes 130 KB/s more, and syncs one more file a block. That is over the bound in one mesh, which the tags had passed already, and about 1.76 of 1.9 MB/s in shards.
A builder sends 13 MB/s more on 100 more connections, and takes 0.25 s of a core and 130 MB to cut a block (`BenchmarkCutARatedBatch`). None of this was run at full size, and the simulator has no pieces, so its figures leave them out.

**Attacked.** Someone who did not write it broke it in five ways. Each is mended, and each test fails without that.

| attack | what came of it | the mend, and its test |
| --- | --- | --- |
| Relays have the pieces of a batch that was replaced, and the next notice is not at the builder. | The backfill rebuilt it, and **served it as final.** With the next notice, the builder reported damage to a sound disk. | Only what the notice above names is taken, and the backfill gets the notices in between from relays. `TestThePiecesOfAReplacedBatchAreNotTakenForTheChains` |
| A builder stops after it has stored a batch, and before it has dealt it. | No later life dealt it. | A start deals any of the last four that the group lacks. `TestABuilderDealsWhatItStoppedTooSoonToDeal` |
| Under half of a group are away for a few blocks. | They never got those pieces, so one more lost disk could be too many. | After each block, one batch that a relay has missed is dealt again. `TestABuilderDealsAgainWhatARelayMissedAtOneBatchABlock` |
| A hostile builder deals 64 MB at heights far ahead, and is replaced. | Its relays said that they kept each of its successor's pieces, and deleted it at once, for good. | They drop first what came first. `TestWhatAFormerDealerLeftCannotCrowdOutNewPieces` |
| Hostile relays answer each deal with 8 MB. | The builder read it all into memory, at each block. Honest relays too sent a piece when asked only for a height. | A request says whether a piece is wanted. `TestARelayCanSendABuilderAPieceOnlyWhenItIsAskedFor` |

Dealing again at most doubles the pieces' bytes and the cutting, and only after a relay has been away. What a relay missed is forgotten if its builder restarts, or once it is 130 s old.
The first mend has a price: true pieces below a notice that is gone everywhere came back before, on a guess, and now do not.
With the mends, `all-builders-wiped`, `all-builders-rolled-back` and `builders-old-and-empty` broke no promise, in one run each.

## What is left

A batch is gone if **every builder that has it loses its disk, and** one of these holds:

- no honest builder that dealt it has both its key and the disks of half of its group that took their pieces;
- it is older than the 64 MB, which at the rating is eight minutes;
- no builder had dealt it yet. They begin as it is decided, some ticks before it can be witnessed, but nothing waits for them: `TestABatchIsNotFinalUntilRelaysCanRebuildIt`;
- no group has a later batch, and no builder or relay has its notice, so that nothing leads from the tip to these pieces: `TestBatchesComeBackFromBelowSomeThatWereNeverDealt`;
- its pieces would be over 8 MB, as a rated batch's are with under 16 relays to a builder. Builders log that.

| who asks, of a batch that is gone | what it is told |
| --- | --- |
| a relay that kept its disk, about an item in it | `included`, finally, with the height. That is true. It stays `undecided` if the relay was away for over 130 s before it heard. |
| the same, about an item that expired unincluded by the lost batch's last expiry | `undecided`, for good: `TestAfterALossAVerdictEndsEachStory`. So too if the batch comes back only after the chain has given it up. |
| a builder, for the batch or an item in it | 404, with `lost_height` in its status. It may be 404 for a while if the batch does come back. |
| a relay that lost its disk, about an item in it | 503, where it said 404 (`TestAWipedRelayDoesNotDenyAnItemOfALostBatch`), from when it has the notice that names the loss. A relay that has restarted says that of any item that it doesn't know, for up to 12 minutes after a loss. |

**Left to try.** A builder could take a batch as witnessed only once it has dealt it, or over a third of the builders have. That closes the third case, and stops `final` while two thirds of the groups are half dead.
A builder's 404s should be "unknown". And `reachesBack` takes a lost batch for an empty one, so that inherited stories aren't 503 for ten minutes; with that mended, the builders' word that an item is absent could end a story as `expired` once the batches are back.
