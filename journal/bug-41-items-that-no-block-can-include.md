# Bug 41: relays accept items that no block can include (open)

**How it showed.** With blocks 12 s apart, 1,617 of 3,014 items that lived 4 to 10 s expired. With blocks further apart than any item lives, two thirds of all did.

**Cause.** Genesis bounded no interval, and the least lifetime is six ticks whatever the interval.

**Fix.** Only the first half: genesis now refuses an interval that an item can't outlive twice, after its delivery. That is 58.5 s with the usual tick. **Left to try:** a least lifetime of six ticks and an interval. The audit, both outside checks and the wallets each know the present limit, and must follow.

**Test.** `TestCheckNamesTheSetting`, in `genesis`. `scenarios/open/lives-shorter-than-a-block.toml` is expected to fail.

**Cost.** No network can have blocks over 58.5 s apart.
