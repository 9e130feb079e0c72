# Bug 26: a final batch is gone for good if a quorum's disks are lost (open)

**How it shows.** Every builder that has a batch loses its disk. Stories still say `included`, and finally, but every builder answers 404 for the batch, and for its items.
An item that expires as early as the lost batch's could, and that no later batch includes, stays `undecided`: a census can't deny it without the lost IDs.

**Cause.** Only builders store batches. Relays drop a segment when its notice comes, and keep only [its items' tags](bug-18-a-lost-batch-bars-other-items.md).

**Tests,** expected to fail: `TestAFinalBatchOutlivesTheBuildersDisksWithinTheHorizon`, in `node`, and `TestAfterALossAVerdictEndsEachStory`, in `chain`.

**No fix has been tried.** These could be, for batches within the horizon. Older ones need more copies than the builders'.

| idea | what it needs |
| --- | --- |
| each origin keeps its own settled segments | Little room. But the batch needs every segment, so one dead or hostile origin spoils it. |
| every relay keeps its shard's settled segments | 49 MB a relay at the rating in 16 shards, and 780 MB in one mesh. The tags and prints already say which entries were included. The proof and the order must go into the notice, 128 KB a block. A segment that a hostile origin gave only to builders is still missing. |
| builders deal the file out among their feeds, erasure-coded, and a batch is witnessed only once those are synced | It has no such hole, and at threefold redundancy is 4.5 KB/s and 0.6 MB a relay. It is new protocol: a root of the pieces in the head, and a message to carry them. This is the one to try. |
