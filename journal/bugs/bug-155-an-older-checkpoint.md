# Bug 155: a restarted node gave an older checkpoint than before

**Found by** a tester, who saw height 2 after 9.

**Cause.** A node counts witnesses afresh at a start. If the first quorum has a relay that was away, it is of an old batch. That checkpoint is true, but it is not the newest that the node knows.

**Fix.** A node gives none that is lower than the witnessed height on its disk.

**Test.** `TestARestartedNodeGivesNoOlderCheckpoint` failed before, with height 6 after 10.

**Cost.** It has none to give for a moment longer. The height is saved as it is first told, and not before, so a crash during that write leaves the one before.

**Attacked** by a tester who did not write it. Each node's checkpoints were compared across its restarts in over 30 runs on real processes, with kills, power cuts and failing disks. One run had older ones: by one height, after nodes were killed while their syncs hung, which is the cost that the fix admits.
