# Bug 882: a copy of an included item is pending until its own segment is settled (open)

**Found by** an independent test of the fixes to stories, on real processes.

**How it showed.** An item was final through one relay, and then sent to another. That relay said `accepted`, and then `covered`. This lasts a few seconds, or for the whole of a halt: 4 halts of 4. The story then ends at the right height. 2a9c06a does the same.

**Cause.** A relay looks for a new item only in the batches from before its start. It learns of any other inclusion from the notice that settles the copy's segment.

**Why it is open.** No fix was built. To look among all the tags reads 20 MB for each submission at the rating. To have builders search for every pending item in a halt adds a search a tick from each relay, just as builders recover, and should be measured at full size first.

**Test.** `TestACopyOfAnIncludedItemIsNotPendingThroughAHalt` is expected to fail.
