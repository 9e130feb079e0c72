# Bugs 984, 1070 and 943: a reading, not a test

There were three minutes for this review. The verdicts rest on reading the diffs, and the fixes still need an independent test.

**Run** at 9f836a0b: the unit tests of `genesis`, `internal/finality/witness` and `internal/mempool/peers`. They pass.

**Not run:** restored, copied or wiped disks; the guide's step; a thin line; the whole step `forks`. The later commits 1170edce and d1466371 were not read.

- **Bug 984 (af9f8a3d): not judged.** After `stuckTicks`, a builder names the batch on its disk and pledges it to relays, now also after an alarm. In `names`, only `Short` holds it back. Still to try: a builder with a disk from an abandoned chain, beside relays that have lost theirs.
- **Bug 1070 (c58083d6): keep, with a doubt.** The step deletes a builder's record of its votes. The guide already asks to delete `chain/signed` after a restore, but this step deletes `chain/consensus` too, on any number of builders. It infers from a halt and a message that their votes were on the other chain. If some were on the chosen chain, those are forgotten too. Safety was not shown.
- **Bug 943 (0064d7d8): keep.** By the code, it can end a healthy appeal: once a round trip has been 100 ms above the least, about 4 s with nothing moving and nothing in flight is enough. A slow builder looks like that, and so does a buffering proxy behind a line that queued once. A stall does not lengthen the next appeal's time. Other calls are not watched. This was not reproduced.
- **`TestAKeyIsSavedOnlyOnceItAndItsNameAreSynced` (8b3c4ad5): as strict.** It still wants the whole key synced, and then the folder with the name in place. `os.SameFile` ties the synced file to the final name.
