# Bug 2271: a follower with a fast clock hides its pool (open)

**Found by** an independent test, on real processes, with a library that shifts one process's clocks.

**How it shows.** A follower that was two minutes fast passed `/readyz`, called its clock `ok`, and listed none of 8 pending items. A builder with the same clock was right.

**Cause.** `mirror/serve.go` uses the wall clock, which nothing checks.

**Left to try.** Go by the upstream's time, or be not ready while the two differ.

**Test.** `TestAFollowerWithAFastClockHidesNoPendingItem`.
