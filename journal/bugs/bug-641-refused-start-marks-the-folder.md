# Bug 641: a start that was refused locked the old release out (closed)

**Found** by an independent test of the operator's procedures, on real processes.

**How it showed.** The new binary was run on a folder that the old one was using, or with too few file descriptors, and exited. `FORMAT` then had the new number, and the old release refused its own folder.

**Cause.** Checking the format also wrote the mark, before any lock was taken or any setting had passed. The folder `copies` of older releases was deleted as early.

**Fix.** The check only reads. The mark is written once the role has the folder's lock, and the key, the checkpoint, the prover and the ports have passed.

**Test.** `TestAStartThatIsRefusedLeavesTheFolderToTheOldRelease` failed without the fix. On real processes the old release now starts again.

**Cost.** None. A refused start may still leave empty folders and lock files, which no release minds.
