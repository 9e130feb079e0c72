# Bug 1690: a relay's column could crash a builder

**Found by** `sharded-hostile` and `sharded-hostile-builders` on 160 real machines. Four honest builders panicked in each. No simulated run had shown it.

**Cause.** A relay that calls on a builder sends an export of its own column. The builder trims such a proof to the rows that were news, to save memory.
But a deputy also exports overdue segments that it had already, from whichever proof of a relay has them. Once trimmed, the column could not open their rows. Any relay could bring that about.

**Fix.** A column keeps a stub of every row. It has one segment in each, so that costs about as much as its heads.

**Test.** `TestABuilderRescuesAnOverdueSegmentFromItsRelaysOwnColumn` panics without the fix.
