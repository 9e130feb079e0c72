# Bug 976: a builder that had just started called a final item undecided (closed)

**Found by** an independent check of a record of clients' requests, on real processes.

**How it showed.** Once, in a lookup that took 5 s, of an item that had been final for 285 s. Four directed runs did not repeat it, so the cause is from reading.

**Cause.** The lookup read the witnessed height before its search, but asked only afterwards whether the builder was sure of the chain.

**Fix.** It says `undecided` only if the builder was sure both before and after.

**Cost.** Such a lookup gets 503.

**Test.** `TestABuilderThatCatchesUpDuringALookupCallsNoFinalItemUndecided` failed before.
