# Bug 2261: a burst stops a relay with a small disk for minutes (open)

**Found by** an independent test, on real processes.

**How it shows.** A relay with 100 MB free got 500 single items a second for 4 s. They were included within seconds, and it was not ready for 192 s.

**Cause.** The log takes the room that its checkpoint needs, and `stall.expiredThrough` frees nothing for a whole lifetime, even of items that are final.

**Left to try.** Stop logging while the free space is under a checkpoint's need.

**Test.** `TestARelayWhoseDiskABurstHasFilledComesBackOnceItsItemsAreFinal`.
