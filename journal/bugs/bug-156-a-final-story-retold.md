# Bug 156: a relay that had lost its disk retold a final story as not final

**Found by** a tester, as a lead. A test confirmed it.

**How it showed.** On an old or empty disk, a relay said `included` with `"final": false` of an item that it had told as final, to a lookup and to a resend.

**Cause.** It told of an inherited story's notice before it knew that to be witnessed, and then waited for its next checkpoint.

**Fix.** It tells an inherited inclusion only once that is witnessed, or a search has found it, and then as final at once. The disk needn't have it first, since the next life would find out again before it spoke.

**Test.** `TestARelayThatHasLostAnEndingNeverRetellsItAsNotFinal` failed before.

**Cost.** After a start, such a lookup or resend waits for the search, as those of pending stories did. It is 503 while builders can't be asked.

**Attacked** by a tester who did not write it. On real processes, in one mesh and in two shards, relays came back on old, empty and kept disks for 150 s each while builders were paused, and about 20,000 lookups, resends, waits and streams never retold a final inclusion as `included` but not final. One resend was `undecided`, which is bug 19.
