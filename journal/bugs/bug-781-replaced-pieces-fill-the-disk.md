# Bug 781: replaced pieces could fill a relay's disk (closed)

**Found by** an independent test of the fix for [bug 758](bug-758-a-forks-cure-deletes-the-chain.md), by reading. It was shown on a vault alone, since real processes would need a hostile builder.

**How it showed.** While no batch was witnessed, a dealer dealt twice at one new height after another. It filled a disk of 143 MB, which then took no piece. That is the state in which [bug 730](bug-730-pieces-fill-the-disk.md) stopped `final` for good.

**Cause.** A replaced piece stayed after its rack had dropped that height, and counted against no room. Only a witnessed batch emptied the folder.

**Fix.** A rack's replaced pieces take no more than its room, and only what it leaves of the dealer's share of the disk.

**Test.** `TestReplacedPiecesFillNoDisk` fails without the fix. The cure for a fork was played again on real processes, and every batch came back.

**Cost.** A relay whose disk is already too small for its pieces keeps no replaced one. After a fork, such a relay may lack its own chain's pieces, as every relay of 594437d could.
