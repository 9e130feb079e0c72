# Bug 843: a relay that is asked for thousands of old stories refuses most (open)

**Found by** `soak-shards.toml` in the simulator, after the fix of [bug 476](bug-476-many-old-stories-at-once.md).

**How it shows.** 80,321 of 1,490,099 questions got only 503 for 10 s, at relays that could reach the builders. No answer was wrong, and every other promise was kept.

**Cause.** A relay looks for 64 unknown items in a tick, and lets 256 wait. In half an hour each relay accepts thousands of items whose stories it then drops, and the simulated clients ask for them at once.
That is inferred: a real relay that was asked for 512 unknown items at a time answered 115 a second, and refused the rest. The simulated run was not traced.

**Mended in part.** What a tick's search has no room for now goes out in extra searches, through every idle peer. Those take only what nobody else is using.
On the stage, a relay with two peers denies 3,000 unknown items within 10 s, where it denied 1,216: `TestARelayDeniesThousandsOfUnknownItemsWithinTenSeconds`. The cost is that strangers can load the builders as much through fewer relays.

**That failed to cure the soak,** in which every relay is asked at once, so no peer is idle: 78,077 questions got only 503, simulated.

**Why it stays.** An ID has no date, so a relay can't tell a retired item from one that another relay got included a minute ago. Each 404 therefore takes a lookup at a quorum of the builders.
The unanswered questions alone come to 7,800 a second at each, and the budget for fates, which is the cheapest way to ask, is 6,000.

**Its mark** once covered any story that a relay withheld for 10 s. It now covers only those that have gone with their retention or their disk. That brought [bug 950](bug-950-a-full-disk-withholds-an-ending.md) to light.
It still hid inclusions that a relay had lost with its disk, and owed within their retention: 30,487 of 78,429 in one simulated run. Those now have a name and a cap of their own. They are not mended.

**Test.** `scenarios/soak-shards.toml`, simulated, in the long tier.
