# Bug 2277: `after` is broken at a relay that had a fast clock and then lost its disk (open)

**Found by** an independent test, on real processes, with a library that shifts one process's clocks.

**How it shows.** The relays and two of four builders ran 30 s fast, while the other builders were down. One relay lost its disk, and all clocks were set right. Of about 60 later items with `after`, 1 to 3 were in the batch before the item that they followed.

**Cause.** By reading: builders still hold the former life's segments, under ticks that are yet to come, and the new life names its own by those ticks. A link names only a tick, so the rival satisfies it.

**Left to try.** Bind a link to its target's digest, or have builders tell a starting relay the highest tick of its that they hold.

**Test.** `TestAfterHoldsAtARelayThatHadAFastClockAndThenLostItsDisk`. It shows with blocks of 2 s, and did not with 1 s or 250 ms.
