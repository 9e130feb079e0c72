# Bug 433: a huge first batch was listed 40 s late (open)

**Found** by [one run](../../docs/results/large-100k-1.json) at 100,000 items a second [on real machines](../large-on-real-machines.md), at 2cf83c1.

**How it shows.** One builder started about 22 s late, and a launch waits for every builder. So the first batch had about 2 million items.
It was listed only 40 s after it was decided. Meanwhile pools filled, and 751 items expired.

**The cause is unknown,** and may be in the lab's observers or in the nodes.

**Left to try.** Time the dealing, witnessing and download of one such batch.

**Test.** None yet.
