# Bug 165: when many relays start, their searches wait for each other

**Found by** `tidewater search --family traitors --seed 21000285`.

**How it showed.** All of 256 relays were wiped, and one said 503 of an item for over 10 s. It takes no attacker: it showed with builders 200 ms apart, and not with 20 ms. No answer was wrong.

**Cause.** A builder gathers the others' denials for each search, and a link carried one inquiry at a time. So it answered one search a round trip, and each starting relay makes one. Answers took up to 17 ticks.
A relay discards a late answer that is below its tip, and asks another peer every four ticks, which adds to the queue.

**Fix.** A link between builders carries 64 searches at once, and at most as many in a tick. They are answered in order, so no message changes. They share that builder's one place at the disk, so a hostile builder holds others up no more than it did.

**Tests.** `scenarios/regressions/denials-come-one-a-round-trip.toml` was an expected failure, and fails without it. `TestABuilderAsksAnotherForManySearchesAtOnceButNotForAll` and `TestAnotherBuildersSearchesTakeOnePlaceAndAreAnsweredInOrder` have the bounds. The seed that first showed it passes.

**Cost.** A builder keeps up to 64 inquiries of 2 KB for each other, in each direction. A slow builder now works through up to 64 searches that a quorum has already answered. Every builder still makes every search, so their disks are the next limit; that was not timed.

**Attacked** by a tester who did not write it. Twelve real relays were wiped at once, and then half of them with a builder paused. Each told its included items and denied an unknown one within 4 s. The builders were not far apart, and hostile ones were only read for.
