# Bug 136: a builder with a full disk could not be made to prune

**Found by** testers of the core and of the operator's tools, each alone.

**How it showed.** Two builders of four filled their disks, and the chain halted. They were restarted with a lower `keep_batches`, as the guide says, and deleted nothing. One that was restarted every 400 s never pruned at all.

**Cause.** It went by the dates of the batches that it had applied since its start. So it needed 660 s of new ones, for which it had no room.

**Fix.** It goes by the heads on its disk, at its start and after each batch.

**Test.** `TestABuilderPrunesAsItStarts`, in `internal/world/engine/comet`, fails without it.

**Cost.** After each batch it reads a notice, or about ten if its setting is under 790 s of batches.

**Attacked** by a tester who did not write it. In the first case, on real processes, both full builders pruned as they started, and new batches were final 7 s later. A builder that restarts every 400 s was not run.
