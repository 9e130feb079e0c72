# Bug 10: two relays with one wrong clock deleted what they had accepted

**Found by** the review at 2efa78f.

**How it showed.** A machine with two relays came back an hour ahead, and its network 5 s late. Each confirmed the other's clock. Both closed their
logs' items into a row of the future, dropped them as expired, and checkpointed.

**Cause.** The disk followed the pool, and the pool followed the clock. No rule for confirming a clock can be right every time.

**Fix.** The disk no longer follows the clock. An accepted item stays until the chain has ended its story, or 120 s have passed on the steady clock since
the time was started or last set. A segment waits in the checkpoint, and is made live again whenever its row is current and its cell unknown. An item
that had expired when it was closed may be in a false row, so it stays in the log too, for a second segment; it is logged again now and then, so that the log can still shrink.
And a relay with items in its log is not confirmed by a few relays that have only just started too.

**Tests.** `TestNoClockTakesAnItemOffTheDisk`, `TestItemsThatExpiredInTheLogDoNotKeepItFromShrinking`, and `scenarios/regressions/one-machine-wrong-clock.toml`.

**Cost.** With no chain, or in a halt, a checkpoint has 120 s of the relay's items, however short their lives: at 160 items/s of 300 bytes that is 5.8 MB, as long
lives already made it. A few relays that restart with items in their logs, cut off from all others, are not ready for up to 120 s.

**Mended later.** An item that expired by the clock that accepted it, before any checkpoint had it (6 s at most), was not kept. If that clock was fast, the item was lost while it lived.
A relay now keeps a proof of each segment of its own that it drops, for whatever reason, until a checkpoint has it. `TestAnItemThatAFastClockEndsBeforeAnyCheckpointIsKept` fails without that. It costs the checkpoint's fold one more input for each tick in which such a segment expired.

**Left to others.** An item that a confirmed fast clock closes waits for its row, and is late. That takes nearly all clocks ([bug 13](bug-13-all-clocks-ahead.md)), or all that its relay hears ([bug 87](bug-87-all-peers-confirm-a-wrong-clock.md)), whose rows and tests have it.

**Not taken.** Leaving expired items out of segments. That changes what restarted relays are charged, and `comeback.toml` then accepted 125.2% of its rating, where 125% is allowed (5 of its seeds 1 to 12 fail on the code before this, which is bug 84).
Ending the wait when the chain's time has passed the items: that is a clock too ([bug 13](bug-13-all-clocks-ahead.md)).

**Attacked.** Someone who did not write it read `custody.go` and the store's pruning for a way to lose an item by a clock, found none, and ran its scenario and tests again. Failing disks were not tried. That items now outlive a false time let a builder seal some twice: see [bug 13](bug-13-all-clocks-ahead.md).

Someone else set the clocks of six relays and four builders at random, singly and all together, with restarts. In 2 of 300 runs accepted items were lost. A false time had closed them into a row of the future, and a checkpoint had that segment
while their stories still said `covered`. The next start took the segment for their carrier, and dropped their records from the log. It no longer does so for an item that is late for the row.
`TestAnItemThatAFalseTimeClosedIsClosedAgainAfterARestart` failed before. After that, 700 runs with jumps of all clocks lost nothing.

**Attacked** by a tester who did not write it. On real processes the chain stood and all clocks were 40 s fast, so that items ended by them within 7 s; every node was then killed, the keepers' copies were deleted, and all started with right clocks. All 113 items were included, late as in bug 13 (one run). A relay that restarts every 40 s never lets go of expired segments, with no chain or in a halt (bug 183).
