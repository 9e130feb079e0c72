# Bug 373: a hostile twin never came to vote

**Found by** `tidewater forks --hostile --seed 3`, in the long tier at 4cefad0, while the gate ran beside it at a load of about 200.

The lab ended the seed because its own attacker, builder 1b, did not get to vote in time. So that seed judged nothing, and no honest node was at fault. We did not trace it. Seed 6200052 once ended the same way, when its twin had no relay.
