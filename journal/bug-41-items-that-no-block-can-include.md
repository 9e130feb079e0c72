# Bug 41: relays accept items that no block can include (partly fixed)

**How it showed.** With blocks 12 s apart, 1,617 of 3,014 items that lived 4 to 10 s expired. With blocks further apart than any item lives, two thirds of all did.

**Cause.** Genesis bounded no interval, and the least lifetime was six ticks whatever the interval.

**Fix.** Genesis refuses an interval that an item can't outlive twice, after its delivery: 58.5 s with the usual tick. With blocks over six ticks apart, the least lifetime is six ticks and an interval.
Wallets in Go take it from genesis.

**Tests.** `TestCheckNamesTheSetting`, `TestAnItemMustLiveThroughItsDeliveryAndALongBlockInterval`, and `scenarios/open/lives-shorter-than-a-block.toml`, whose items are now all rejected, which the audit fails.
With lives of 13 to 18 s in that scenario, 1,799 were accepted and none expired; the old code accepted 3,014, and 5 expired.

**Cost.** No network can have blocks over 58.5 s apart. With blocks 10 s apart an item needs 13 s, where it needed 3, and many that would have met a block are rejected.

**Left.** With blocks 2 s apart, 42 of 3,014 items that lived 3.2 to 6 s expired, and none of those that lived 4 to 8 s. `scenarios/open/lives-that-just-miss-a-block.toml` is expected to fail.

**Tried.** The same rule for every interval. Nothing then expires in that scenario, but 24% of items that live 4 to 8 s are rejected, though all would have been included. That is the load of a score of
regression scenarios and of many of the search's seeds, so those would test less than they did. A limit of four ticks and an interval, or a proposer that takes a young segment which would not live to the next block, is left to try.

**Attacked.** Someone who did not write it read the rule and the audit's allowance for it, and ran its test. With blocks just six ticks apart the old limit holds, so that is the worst case of what is left.
