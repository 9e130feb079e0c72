# Bug 1220: old batches were not cut again when relays left

**Found by** a tester of [bug 905](bug-905-final-though-never-dealt.md)'s fix, on real processes. 5d0383a8 has it too.

**How it showed.** Six relays of seven were retired. 25 s later the four builders lost their disks. The relay that stayed rebuilt every later batch, but the first nine were lost, and it had told their items as included.

**Cause.** A builder gives relays older pieces in a round of mending. Only a new stream began a full round, and a leave opens none. The round that comes every 30 s stops at the newest batch, which already had the new cut.

**Fix.** A round is a full one whenever the group differs from the last round's. `TestOldBatchesAreCutAgainWhenRelaysLeave` fails without that. On real processes, with the builders wiped 13 s after the change, no batch was lost (one run).

**Cost.** A leave costs each builder of that group what a join does: it cuts the last minutes' batches again, with a fifth of a core at most. Until that round has reached a batch, the batch has only its old pieces.
