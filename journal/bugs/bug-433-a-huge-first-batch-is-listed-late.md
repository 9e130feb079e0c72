# Bug 433: a huge first batch was listed 40 s late (no bug)

**Found** by [one run](../results/large-100k-1.json) at 100,000 items a second [on real machines](../large-on-real-machines.md), at 2cf83c1.

**How it shows.** One builder started about 22 s late, and a launch waits for every builder. So the first batch had about 2 million items.
It was listed only 40 s after it was decided. Meanwhile pools filled, and 751 items expired.

**The cause was the late builder, and not the batch's size.** No node can tell a launch from the loss of every disk, so no batch is final until every builder has the first one (`witness/unsure.go`).
At 60 s the builders' heights added up to 156, which is 39 at height 4 and one at 0. That builder's host was stealing half of its time.
The others had by then sent enough bytes to have dealt all four batches, and those were all listed within 0.9 s of each other. The pools had filled before the first batch, and not after it.

This is read from the run's metrics, and was not reproduced. The rule stays, since it keeps a network that has lost its disks from serving two chains. An operator can end the wait with `--give-up-on`.

**Test** of the rule: `TestNoOtherBranchIsWitnessedThoughEveryWitnessLostItsDisk`, in `witness`.
