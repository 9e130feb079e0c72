# Bug 1221: after the builders lose their disks, `final` waits for each old batch in turn (open)

**Found by** a tester who traced the outside check's `stale-relay-first`. 5d0383a8 has both cases. Blocks go on, and the wait ends by itself. But relays now [hear of no batch](bug-905-final-though-never-dealt.md) meanwhile.

**The batches are rebuilt.** A wiped builder takes nothing as witnessed, so `dealBelow` checks the pieces of every batch with its relays, one batch and one round trip after another.
In `stale-relay-first` the relays are back at 47 s, the builders have all 13 batches at 49.4 s, and the first new batch is final at 56.4 s. Stacks of a builder showed it dealing old batches from then on.
Builders clear no restarted relay's items until then, which is [bug 19](bug-19-expired-of-an-included-item.md). So in four runs, 27 to 110 answers said `undecided` for over 12 ticks. Every item was included.

**That wait is 2 s longer than at 5d0383a8,** whose first new batch is final at 54.2 s. There the script has 1, 4 and 8 such answers, against 38, 47 and 55 now. Which change added the 2 s was not traced.
The mark's cap of 20 is what the older wait explains, so the script failed. [At 77616a8](../checks-at-77616a8.md#the-two-plays-that-had-failed) three runs of three had no such answer. Which change did that was not traced.

**The batches are lost, and a few pieces are left.** Nothing is dealt until [a whole pass](bug-225-pieces-wait-for-an-empty-seat.md) has tried them. While a builder is dead or its seat is vacant, the pass waits 6 s for that builder at each batch.
With nine such batches, nothing was final for 67 to 75 s, on real processes. In virtual time the wait is 10 s for one batch and 52 s for eight: `TestTheWaitForLostBatchesBeforeANewDealDoesNotGrowWithTheirNumber` is expected to fail.
Relays keep pieces for eight minutes, so by arithmetic the wait can be over 20 minutes with blocks 2 s apart. That loss is beyond the fault model.

**A wrong guess.** The second case seemed to explain the first. A build that asked no vacant seat changed nothing in `stale-relay-first`, whose network has none.

**Left to try.** Check several old batches at once. And let deals wait only for a pass over the pieces, and not for builders: their copies are not pushed out.
