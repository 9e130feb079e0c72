# Bug 885: one appeal could cost a builder seconds of CPU time

**Found by** [an independent test of appeals](../reviews/review-of-appeals-and-retired-keys.md), by reading. It was measured on the decoder alone, and not on a running builder.

**How it showed.** A bequest of 3.6 MB with 52,000 rows took 13 s to read on a busy core, and one of 2 MB took 3 s. That comes before its proof is checked.
Hostile builders and removed keys could always send one. With appeals, a hostile tenth of the relays could send each builder five a second.

**Cause.** Each open row was sought in the whole list of heads.

**Fix.** The heads go into a map. It costs nothing that was measured.

**Test.** `TestAnOpeningCostsItsReaderAboutWhatItCostItsMaker`, which compares CPU times.
