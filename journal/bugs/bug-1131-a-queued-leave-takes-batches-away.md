# Bug 1131: a queued leave took the only copy of a batch away (fixed)

**Found by** [reading](../checks-at-2a9c06a.md#seen-and-not-traced), and then shown on real engines in virtual time.

**How it showed.** A builder asks to leave, and waits in the exit queue. Meanwhile the others lose a batch, which the leaver is slow to send. The leave is granted on time, the others hang up on the leaver, and its status says that it has left.
`roster submit` did hold back its word of success. But nobody could fetch from the leaver any more, and an operator who went by its status would wipe the only copy.

**Cause.** [Bug 138](bug-138-history-leaves-with-a-builder.md) put the check in the command. Builders keep a queued request themselves, and grant it 250 s after that check.

**Fix.** A builder that lacks batches which may still be had neither proposes another builder's own leave nor prevotes for it. So the leave takes a quorum that need nothing more from the leaver, and an honest builder that stays is among them.
Until then the leaver is a full builder, and serves. A batch of which every builder has said that it has no copy holds nothing up.

**Not built.** The leaver could serve after it has left. That takes a new service for former keys, and the leaver can't tell when the others are done, since they no longer link to it.

**Cost.** While over a third of the builders lack batches, or one does while a minority is down, [each height loses a round](bug-1240-a-leave-costs-every-turn.md). A builder's own leave also waits while a lost batch may be at a builder that is down; a quorum can then `remove` the leaver.

**What is left.** A quorum's request is never held back, or a hostile builder could keep its seat by doling out batches. There only `roster submit` guards the batches: it does not succeed, and says to keep the folder.

**Tests.** `TestAQueuedLeaveWaitsUntilTheOthersHaveTheLeaversBatches` failed before. `TestNoLeaveWaitsForABatchThatNobodyHas` and `TestNoBuilderKeepsItsSeatFromAQuorumByWithholdingBatches` hold the other side.
