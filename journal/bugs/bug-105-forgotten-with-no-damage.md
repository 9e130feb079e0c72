# Bug 105: a full disk made a relay forget items, with no report of damage

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** It was a suspicion from reading the code, which the test below confirmed. After three minutes of failed checkpoints a relay deletes its expired items, to get room. Their stories were not yet saved, so after a restart it had no trace of them, and reported nothing.

**Cause.** The files were struck off the manifest, which is written in place and so works on a full disk.

**Fix.** They stay in the manifest until a checkpoint has saved their stories. A start before that reports damage, and the relay then answers as on any damaged disk.

**Test.** `TestItemsThatWereDeletedBeforeTheirStoriesWereSavedCountAsDamage`, in `internal/world/store`.

**Cost.** None.

**Attacked** by someone who did not write it, by reading only. Nothing was found.
