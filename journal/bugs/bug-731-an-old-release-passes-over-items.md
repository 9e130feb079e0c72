# Bug 731: the last release opened a new folder, and lost its items (closed)

**Found** by [an independent test of the fixes to storage](../reviews/review-of-storage.md), on real processes.

**How it showed.** A relay could not read its checkpoint for one life, and set it aside. The binary of 594437d then opened the folder, and a `logged` item's fate was `never`. With the new binary it was included.

**Cause.** The fix of [bug 605](bug-605-numbers-used-twice.md) added files that an older program passes over, and left the data format at 5.

**Fix.** The format is 6. Folders of formats 1 to 5 are read as they are.

**Test.** `TestAFolderOfFormatFiveIsMarkedSoThatItsOwnReleaseRefusesIt`. On real processes the old binary now refuses the folder, and the new one gets the item included.

**Cost.** Going back to 594437d takes a copy of the folder, as after every other change of format.
