# Bug 373: a hostile twin never came to vote

**Found by** `tidewater forks --hostile --seed 3`, in the long tier at 4cefad0, while the gate ran beside it at a load of about 200.

The lab ended the seed because its own attacker, builder 1b, did not get to vote in time. So that seed judged nothing. It ended the same way at 2cd02d6, again on busy cores, and had passed at 6ef1988. So it may be a regression. We did not trace it, and it has no mark. Seed 6200052 once ended the same way, when its twin had no relay.
