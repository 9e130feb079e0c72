# Bug 205: a builder did not start if its folder of censuses could not be opened

**Found by** a tester who attacked the fix of [bug 124](bug-124-recounts-hold-up-searches.md), by reading.

**How it showed.** With errors on every path in `chain/censuses`, the builder stopped as it started.

**Cause.** That folder was opened like those that it needs, though any census can be made again from its batch.

**Fix.** It warns, and keeps no census on its disk until its next start.

**Test.** `TestABuilderDoesWithoutAFolderOfCensusesThatItCannotOpen`, in `internal/node`, fails without it. The fix was not run on real processes.

**Cost.** Its searches then read batches, as before the fix of bug 124.

**Attacked** by a tester who did not write it. On real processes, with a file in place of the folder, the old code did not start and the new did, in one run. That builder and a wiped relay each said `included` of all 40 items that were asked for, and the builder stopped cleanly.
