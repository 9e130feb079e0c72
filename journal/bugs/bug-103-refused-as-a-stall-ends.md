# Bug 103: an item that comes as a stall ends is refused, unless it says when it was sent (open except on Linux)

**Found by** developers, while they mended the first 89.

**How it shows.** A relay is paused for 2.5 s, which costs it no link. A client that doesn't give `sent=` submits just as it runs again, and is told `not_ready`. No concession excuses that.
No check saw it, since all our clients give `sent=`. `TestAResumedRelayTakesANewItemThatDoesNotSayWhenItWasSent` shows it.

**Cause.** The relay refuses what has sat through the stall, and without the client's word it guesses: whatever comes in a bunch is old.

**Tried, and undone.** We took every submission without `sent=` for new. That test then passed.

**Attacked.** Someone who did not write that had the simulator's clients leave out `sent=`, and paused the busiest of 8 relays at 90% of the rating.
The relay took the abandoned submissions in one burst, and the network took that for an overload. So clients that were still there were refused, some as `over_rating`.

| refused within the rating, where 0.1% may be | as it is | with that fix |
| --- | --- | --- |
| 100 items/s, paused for 2.5 s | 0 | 0 |
| 100 items/s, 10 s | 0 | 0.19% |
| 400 items/s, 2.5 s | 0.11% | 0.37% |
| 400 items/s, 10 s | 0 | 0.41% |

With `sent=` nothing was refused. The fix refused more than the bug, so it was undone.

**Fix.** The relay need not guess, since the kernel ran while it did not. Linux tells how long ago a socket last received data. The API asks before it reads the upload, and that time stands in for a missing `sent=`.

**Test.** `TestASubmissionThatDoesNotSayWhenItWasSentIsDatedByItsArrival` fails without it. On real processes a relay was paused for 2.5 s, eight times. Before, it refused all 8 items that came as it resumed; now it takes all 8. It refused all 56 that sat through a pause, both before and after.

**Cost.** One system call for each such submission. If the whole machine stood still, what clients send again afterwards looks new, and is taken. So is a request on a TLS connection whose handshake waited through the stall. Neither was tried.

**Still open.** On other systems the relay guesses as before. `TestAResumedRelayTakesANewItemThatDoesNotSayWhenItWasSent` gives it no time, and is expected to fail.

**Attacked** by a tester who did not write it. On real processes, with new and kept-alive connections and with kept-alive TLS, a paused relay refused all 90 items that sat through the pause, and took all 18 that came as it resumed. On new TLS connections it took all 30 that had waited, as foreseen; their clients were still there.

**Left to try.** Those systems' own ways to ask a socket. No test here runs on another system.
