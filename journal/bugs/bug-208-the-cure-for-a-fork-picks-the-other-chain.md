# Bug 208: the guide's cure for a fork brought back the chain that was discarded

**Found by** a tester of the operator's tools.

**How it showed.** After a fork as in [bug 135](bug-135-a-witness-that-has-forgotten.md), the operator chose the first chain, as the guide says. The emptied builders then served the second as final again, in 2 runs of 2.

**Cause.** A relay of the first chain had leapt to the rival's tip, and saved it, before it knew of the fork. The guide had the operator delete only its alarm. It then gave that notice to the empty builders, which rebuilt the rival from the pieces at the other relays.

**Fix.** A relay keeps the alarm in `tip`, so that cannot end while the notices stay. The guide clears every relay that has it, and their pieces, and starts the chosen chain's builders first.

**Test.** `TestARelayThatMeetsASecondWitnessedBranchStopsUntilItsOperatorChooses` has a new step, which fails without it. In the first case, on real processes and by the new guide, the chosen chain went on: one run.
Against the guide, with the chosen chain's one builder started 20 s late and no checkpoint, the rest launched a new chain, as in bug 135.

**Cost.** Relays with the alarm lose their stories and their pieces in the cure, even if they were on the chosen chain.

**Attacked** by a tester who did not write it. On real processes a fork was made and then cured by the new guide, once for each chain. The chosen chain went on, and the checker found no changed batch or story. A relay's alarm outlived a kill and a restart.
