# Bug 560: a delivered item waits for an earlier one that no honest builder has (open)

**Found by** [the review of allowances and order](../reviews/review-of-allowances-and-order.md).

**How it shows.** One hostile builder and one honest builder of four vouch for item A, and then for item B, whose segment links to A's. The relay goes down, and the honest builder loses its disk.
The hostile builder now gives B alone to every builder. No block may have B until A has expired or the relay is back. In virtual time B was in none of 25 honest blocks, and expired.
With a life of 15 s for A in place of 60, B was included.

That misses the fault model's row on time, since two honest blocks followed B's delivery. Nobody is told anything false, and both items are still on the relay's disk.
The hostile builder gains nothing by it: B would also have expired had it kept B back.

The relay's return ends the wait. It takes over a third of the builders to be hostile, wiped or away, and A must have reached no other builder and no peer of its relay.

**Why it is open.** The relay may return with A at any time, so including B could break [the promise of order](../order.md).

| option | verdict, by reasoning |
| --- | --- |
| A link ends shortly before B expires | It was there, and let items overtake after a plain cut. |
| Voters ignore a link to a segment that they have long lacked | This would keep the row on time, and give up order in this case. But it is a new rule for batches, on which honest voters would differ whenever a hostile builder gave A to a few. Not built. |
| Link only where a quorum has vouched | The default answer would then promise no order, and more lost disks would bring the same case. |

**Test.** `TestADeliveredItemWaitsForNoSegmentThatEveryHonestBuilderLacks` is expected to fail.
