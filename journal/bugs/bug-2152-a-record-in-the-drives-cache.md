# Bug 2152: on macOS, Python's record could be lost in a power cut (closed)

**Found by** a review of the design, by reading.

**How it showed.** It has not been seen. A lost page would pay again.

**Cause.** On macOS, `fsync` leaves the bytes in the drive's cache.

**Fix.** Pages and folders are synced with `F_FULLFSYNC` where it exists, as in Go.

**Cost.** Slower pages on macOS.

**Tests.** `test_where_a_sync_leaves_a_page_in_the_drives_cache_the_cache_is_flushed` checks the calls, on Linux with a stand-in for that command. Nothing was run on macOS.
