# Bug 32: a builder that said that it lagged kept a cell reserved

**Found by** the review at 2efa78f.

**How it showed.** A hostile builder announced a cell, was asked for it, and then claimed to lag. No other was ever asked.

**Cause.** Overdue asks were ended only for the builders that could be asked again.

**Fix.** They are ended for all.

**Test.** `TestABuilderThatIsNoLongerAskedKeepsNoCellReserved`.

**Cost.** None to speak of.
