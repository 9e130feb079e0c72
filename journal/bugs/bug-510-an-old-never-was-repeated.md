# Bug 510: a relay repeated an old `never` of an included item (closed)

**Found** by the outside check's `hostile-shards`, once, in the long tier. The run's record was not kept, so the cause is inferred from the answer's expiry, which was from before the run.

**Cause.** A client states too early an expiry before the item has spread, and is told `never`, which is true of that expiry. The relay remembers this, so that builders which are a block behind can't make it say `unseen` afterwards.
It also gave the remembered answer when the builders agreed on nothing, as when a hostile peer leaves some out. By then the item could be in a final batch.

**Fix.** The remembered `never` stands in only for an answer of the builders that has the same expiry. With no answer, the call is a 503.

**Test.** `TestAnOldNeverForAWrongExpiryIsNotRepeatedWhileTheBuildersAreSilent` fails without the fix.
