# Bug 33: one unreadable sector kept a relay from starting

**Found by** the review at 2efa78f.

**How it showed.** A read of an old file of stories failed with EIO, and the relay exited. Accepted items in sound files expired meanwhile.

**Cause.** The store took a wrong checksum for damage, and a failed read for a disk that can't be used.

**Fix.** After EIO a file is read again by pages. One that fails again is damage: the records around it are used, and it is reported. That is so at a file's end too, where zeros alone would pass for a write that was never synced.

**Test.** `TestAnUnreadablePageIsReportedAndCostsNoMoreThanItsContents`, for the first and last page of every kind of file.

**Cost.** A page that fails twice and would have been read later is given up. Any other error, and a file that can't be opened, still stop the start.

**Attacked.** Someone who did not write it made every read fail, as when a disk is away for a moment. The fix took that for damage to every file: a relay started with none of its items, and a builder was told that a sound batch was corrupt. Both delete what is damaged. Now a file of which nothing reads is damage only if another beside it does read, and otherwise the error is passed on, as before: `TestADiskThatReadsNothingIsNotTakenForDamage`. An outage that spared a cached file or page still passed for damage. So the disk must now also sync a byte, before and after the pages are read again, which no cache can do for it: `TestAnOutageThatSparesWhatIsCachedIsNotTakenForDamage`.
Another found that this brought the bug back on a full disk, which has no room for the byte. There the empty file and its folder are synced instead: `TestAFullDiskTellsAnUnreadablePageFromAnOutage`, on a disk in memory. A disk on which not even that can be done is taken to be away, and nothing is deleted.
