# Bug 868: admitting relays made builders overwrite the only usable pieces (closed)

**Found by** an independent test of the core, on real processes.

**How it showed.** Five relays joined two, and had not started. The builders then lost their disks, and every final batch was gone, though no relay had lost anything.

**Cause.** Mending cut each old batch for the new group, and replaced the pieces at the relays that answered. Those were too few to rebuild it.

**Fix.** Mending replaces a piece only while half of the group answers.

**Cost.** One more question to each relay, in a round that would replace a piece.

**Test.** `TestRelaysThatHaveJoinedAndNotStartedCostNoOldBatch`.
