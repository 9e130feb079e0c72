# Bug 905: a batch that is lost before it is dealt still becomes final (open)

**Found by** the outside check, on real processes, in one run of `fates-in-churn` of four. It printed "batches up to 7 were given up".

**How it shows.** Only batch 7 was lost: builders went on serving 1 to 6. Relays told 48 items as `included` at height 7, finally, and 17 of those had been answered `replicated`. Builders said 503 for the batch.

| time | what the logs show |
| --- | --- |
| 22 s | Builder 2 proposes block 7 while builder 3 is down. The chain then stands, by [bug 55](bug-55-a-builder-in-doubt-waits.md). |
| 25, 28 and 58 s | Builders 2, 0 and 1 come back on empty disks. Each gets the proposal again and refuses it as too old, as builder 3 does. So none stores its batch. |
| 86 s | Builder 3 votes again, and the block is decided at once. The other three are not yet voting, so their votes are from their earlier lives. |
| 88 s | All four go on without the batch. |

No builder's disk had the batch when it was given up, and it had no pieces, since only a decided batch is dealt. The loss of every copy is beyond the fault model. But a batch should be final only once its pieces could rebuild it, and this one became final after it was gone.

**Cause.** A block's votes outlive their builders' disks, and nothing copies its batch again while it is undecided. `dealBelow` then passes over a lost batch, so that the later ones can become final, and they make it final too.

**Test.** `TestABatchThatIsLostBeforeItIsDealtDoesNotCountAsDealt` is expected to fail. It shows the last step only. The outside check counted no miss for the lost batch, which no builder had ever served.

**No fix was built.** These were weighed:

| idea | what stands against it |
| --- | --- |
| Count nothing as dealt above a lost batch. | Nothing would ever be final again. |
| Precommit only a block whose batch is on the disk. | The others stay locked on a lost block, and [wait for operators](bug-56-locked-on-a-lost-block.md). Nor does it help if a quorum had precommitted. |
| A builder that sees a quorum's prevotes for a block fetches its batch, even while it may not vote. | This is the one to try: builder 1 had its disk for 27 s after the other two were back. It doesn't help if the disks go at once. |
