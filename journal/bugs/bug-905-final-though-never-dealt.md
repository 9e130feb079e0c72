# Bug 905: a batch that is lost before it is dealt still becomes final (open in part)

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

CometBFT also precommits whatever a quorum has prevoted for, so builder 3 decided a block that it had refused.

**Fix,** in `comet/stored.go`. A builder that holds a block with a quorum's prevotes fetches its batch, again and again, even while it may not vote. No later proposal takes that batch's place on the disk.
And a builder precommits only a block whose batch is on its disk. So every commit shows that a quorum had the batch as they precommitted.

**Cost.** Nothing where a builder has prevoted for the block. Otherwise its precommit waits for the batch, for the round's last timeout at most, and the round can be lost.
If a third of the builders are locked on a block whose batch is gone, the chain now [waits for operators](bug-56-locked-on-a-lost-block.md), where the others used to decide it and give it up.

**Tests.** `TestAnUndecidedBatchOutlivesDisksThatAreLostOneByOne` plays the table above on real engines in virtual time, and lost the batch before the fix. `TestNoBuilderPrecommitsABlockWhoseBatchItLacks` fails without it too.

**What is left.** A quorum has precommitted, and all who have the batch lose their disks before any deals it or hands it on. If a relay has the notice, the batch still becomes final with the next.
`TestABatchThatIsLostBeforeItIsDealtDoesNotCountAsDealt` is expected to fail. These were weighed, and none was built:

| idea | what stands against it |
| --- | --- |
| Count nothing as dealt above a lost batch. | Nothing would ever be final again. |
| Let later batches include its items again. | Empty builders can't tell it from a batch that was final, and whose pieces are lost too. Those items would be in two final batches. |
| Show relays no notice until the batch is dealt. | Every notice would come a deal later, and none while the groups are away, so no change to the roster could reach the relays then. A hostile builder could still show it. |
| Put the batch together from its origins, which keep their segments until it is witnessed. | This is left to try. It needs a new message, and one origin that is hostile or wiped spoils it. |
