# Bug 104: a restart trusted a sync that came after a failed one

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** It was a suspicion from reading the code, which the test below confirmed. An item's sync fails, and the relay is restarted. It finds the item, and calls it accepted when it is sent again. After a power cut the item is gone.

**Cause.** Linux marks pages clean when their sync fails. They can still be read, and the next sync succeeds without writing them.

**Fix.** A start writes again, in place, whatever part of a file is not known to be synced, and then syncs it.

**Test.** `TestAnItemThatARestartFindsIsDurableThoughItsFirstSyncFailed`, in `internal/world/store`, on a disk in memory that behaves so. No real failing disk was tried.

**Cost.** After a kill, a start writes the last group of each open file once more. A full disk that copies on write refuses that write, and there the start still goes by the sync alone, since a relay must be able to start on a full disk.

**Attacked** by someone who did not write it, by reading only. Nothing was found.
