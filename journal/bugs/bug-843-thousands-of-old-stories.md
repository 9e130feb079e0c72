# Bug 843: a relay that is asked for thousands of old stories refuses most (open)

**Found by** `soak-shards.toml` in the simulator, after the fix of [bug 476](bug-476-many-old-stories-at-once.md).

**How it shows.** 80,321 of 1,490,099 questions got only 503 for 10 s, at relays that could reach the builders. No answer was wrong, and every other promise was kept.

**Cause.** A relay looks for 64 unknown items in a tick, and lets 256 wait. In half an hour each relay accepts thousands of items whose stories it then drops, and the simulated clients ask for them at once.
That is inferred: a real relay that was asked for 512 unknown items at a time answered 115 a second, and refused the rest. The simulated run was not traced.

**Why it stays.** No fix was tried. The limit keeps strangers' questions from loading the builders.

**Test.** `scenarios/soak-shards.toml`, simulated, in the long tier.
