# Bug 33: one unreadable sector kept a relay from starting

**How it showed.** A read of an old file of stories failed with EIO, and the relay exited. Accepted items in sound files expired meanwhile.

**Cause.** The store took a wrong checksum for damage, and a failed read for a disk that can't be used.

**Fix.** After EIO a file is read again by pages. One that fails again is damage: the records around it are used, and it is reported. That is so at a file's end too, where zeros alone would pass for a write that was never synced.

**Test.** `TestAnUnreadablePageIsReportedAndCostsNoMoreThanItsContents`, for the first and last page of every kind of file.

**Cost.** A page that fails twice and would have been read later is given up. Any other error, and a file that can't be opened, still stop the start.
