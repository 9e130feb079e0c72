# Bug 15: after a long cut, builders took the backlog for a flood

**How it showed.** Sixteen busy relays were cut off for 98 s, within the rating. After the heal 31,137 of their items expired.

**Cause.** A builder had only each origin's savings and a small reserve for old segments, and shut the reserve when its pool was three quarters full.
One deferred segment then made all of that origin's wait, new ones too, and they came at an equal share's pace.

**Fix.** `credit/backlog.go`. Old segments have their own balance, so none makes a young one wait. The rows of an origin's silence are its arrears: it saves for
them while it is silent, and all share a store beside. While arrears wait, the store goes to them in equal parts. The builder's memory bounds all of it, where nothing
bounded it before: no more than 930 MB of bodies. An origin's latest arrears also restore its credit, which had lapsed in the cut.

**Tests.** `credit/backlog_test.go`, with the ledger of a full-size mesh; `a-long-cut-looks-like-a-flood` and `a-backlog-meets-a-full-pool` in `scenarios/regressions`.
In the first reproduction nothing is deferred now, and none of 265,305 items expires.

**At full size that was not enough.** `scenarios/slow/sharded-long-cut.toml` cuts half of 4,000 relays off for 35 s, at 19,000 items/s with lives of 50 to 60 s, and a tenth squat.
A simulated builder has two cores, and for over 10 s after the heal they were full. Three more causes showed:

- A [storm of dials](bug-95-a-storm-of-dials.md) stopped the builders for 8 s.
- A builder had only two pulls for old rows on a link, and eight in a network of one shard: [bug 77](bug-77-late-after-a-long-cut.md).
- A backlog is fetched youngest first, and blocks took it in the order that it came. So the items that were nearest to expiring went last. Now each origin's goes oldest first (`TestAFullBlockTakesTheOldestOfABacklog`).

| simulated, one run each | expired at honest relays, of 949,000 | pairs late, of 38 million | never covered |
| --- | --- | --- | --- |
| with only the fix above | 41,424 | 17,280,319 | 537,031 |
| with dials rationed, and more pulls | 57 | 9,708,894 | 146,816 |
| and with the oldest first, and a cut forgiven | **91** | 8,958,489 | 137,441 |

**Memory.** Someone who did not write the fix found that the room left out the chain's ledger, which hostile arrears feed at 125% of the rating. A full room, four million included items
and the vetting of a full block came to 2,212 MB, put together in one process. Now included items count against the room. `TestABuilderWhoseRoomIsFullFitsInItsMemory` fills a builder's credit ledger at full size,
and prices what it takes by measurements at a small one: 2,184 MB before, and 1,697 MB now. The simulator has no true memory, and the real process was not measured again.
The ledger itself has no bound but the blocks': by reading, hostile proposers could fill it with items that no honest builder carried. It takes no more than 1.5 pools of the room, so that new items still come.

**Still open.** That run still loses items, 14 s or more after the heal, and taking the oldest first made no difference that one run can show. One item of the oldest row, which a builder had at 44 s, was left out of two blocks.
We did not trace that. Its proposers may have lacked it, or their folds may not have reached it: an aggregate takes in 10,000 old cells a tick, the youngest first among equals. Left to try: fetching and folding old rows oldest first.

The backlog is late, and at full size new items are late beside it: builders that are short of time stop exporting, their relays miss their vouchers, and leave them.
Not all lateness can be cured: what a network accepts in a minute at its rating is 400 MB, which a line of 1 Gbit/s does not carry in six ticks. `scenarios/open/a-backlog-on-few-long-links.toml` shows it far below that.
Left to try: fetching less of a backlog while new items are late, and keeping relays at a builder that is only short of time.

**Cost.** Nothing tells a cut from a flood that was kept back. So hostile relays that fall silent can make every builder carry 625,000 items at once, and then 125% of the rating.
While they do, a busy honest relay's backlog beyond its own savings comes no faster than each of theirs. After 100 s of that, the shared room is 690,000 items, and not 1,875,000.
Relays defer as before, since they have no memory to spare.

**Attacked.** Arrears can also fill every block with copies, and a busy honest relay's items then expired. That is mended: see [bug 28](bug-28-a-backlog-after-a-halt.md).
