# Bug 2274: through a follower, answers have no `RateLimit`, and a quota is multiplied (open)

**Found by** an independent test, on real processes.

**How it shows.** With two relays that each allowed 5 items, one client got 10 through the follower. No answer had the header, not even the 429.

**Cause.** `mirror/passer.go` drops the headers, and tries the next relay after `over_quota`.

**Left to try.** Pass the headers on, and try no other relay after `over_quota`.

**Test.** `TestAFollowerPassesOnItsRelaysRateLimit`, for the header.
