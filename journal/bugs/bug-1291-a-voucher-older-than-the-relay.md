# Bug 1291: vouchers could clear an item by what a builder knew before the relay's start (closed)

**Found by** [an independent test](../reviews/review-of-one-question.md), by argument and on the stage. It has not been seen on real processes.

**How it could show.** An honest builder misses a batch. A relay tells one of its items as final, loses its disk, and starts again among peers that lack the batch. A client sends the item again. That builder and the hostile ones vouch that the item is new, and the relay calls it `covered`. No ending would be wrong.

**Cause.** A quorum of denials has an honest builder that witnessed the batch, whatever the timing. Over a third of the vouchers need not. So the relay relied on the builder's belief that it has caught up, which lasts for 5 ticks.
The batch had to be witnessed, and the relay to start and close a segment, within those ticks. But nothing ruled that out: a relay is ready 2 to 3 ticks after its start. On the stage, with no delays and the usual phases, the whole sequence took about 7 ticks. The test's builder goes on believing for longer.

**Fix.** Vouchers clear no item of a segment that is named for the first 6 ticks after the relay's start. The relay asks for those items' fates, and the answer `replicated` waits for them as it does for a repeat. A later check rests on what its builder learnt after the start.

**Cost.** A relay asks about the items of its first three or four segments. If no quorum answers, those items are `replicated` and `undecided` when the client's time is up.

**Test.** `TestNoVoucherClearsAnItemByWhatItsBuilderKnewBeforeTheRelaysStart` fails without the fix.
