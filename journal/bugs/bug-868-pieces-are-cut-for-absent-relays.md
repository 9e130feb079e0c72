# Bug 868: admitting relays made builders overwrite the only usable pieces (closed)

**Found by** an independent test of the core, on real processes.

**How it showed.** Five relays joined two, and had not started. The builders then lost their disks, and every final batch was gone, though no relay had lost anything.

**Cause.** Mending cut each old batch for the new group, and replaced the pieces at the relays that answered. Those were too few to rebuild it.
And a builder sought a batch only if enough of the present group had pieces, so it passed over those that were still whole.

**Fix.** Mending replaces a piece only while half of the group answers. A batch is sought once as many relays have pieces as the founding group would need.

**Cost.** One more question to each relay, in a round that would replace a piece. In a network that has grown, fewer liars can make a builder seek a batch in vain.

**Test.** `TestRelaysThatHaveJoinedAndNotStartedCostNoOldBatch` and `TestABatchThatWasCutBeforeRelaysJoinedIsFound`.
The first case now serves its batches again, after the operator's word that [bug 720](bug-720-empty-builders-and-one-witness.md)'s fix asks for. It did so in one run with only the first half of the fix too.
