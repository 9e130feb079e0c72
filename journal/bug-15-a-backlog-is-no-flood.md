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
- A backlog was fetched youngest first, and blocks took it in the order that it came. So the items that were nearest to expiring went last. Now each origin's goes oldest first (`TestAFullBlockTakesTheOldestOfABacklog`).

| simulated, one run each | expired at honest relays, of 949,000 | pairs late, of 38 million | never covered |
| --- | --- | --- | --- |
| with only the fix above | 41,424 | 17,280,319 | 537,031 |
| with dials rationed, and more pulls | 57 | 9,708,894 | 146,816 |
| and with the oldest first, and a cut forgiven | 91 | 8,958,489 | 137,441 |
| and fetched from both ends, with other bugs' fixes up to 8c91f68 | **142** | 10,947,282 | 192,555 |

**Memory.** Someone who did not write the fix found that the room left out the chain's ledger, which hostile arrears feed at 125% of the rating. A full room, four million included items
and the vetting of a full block came to 2,212 MB, put together in one process. Now included items count against the room. `TestABuilderWhoseRoomIsFullFitsInItsMemory` fills a builder's credit ledger at full size,
and prices what it takes by measurements at a small one: 2,184 MB before, and 1,697 MB now. The simulator has no true memory, and the real process was not measured again.
The ledger itself has no bound but the blocks': hostile proposers can fill it with items that no honest builder carried. By the same arithmetic, ten such blocks beside 120 s of arrears come to 1,925 MB, and twelve pass 2 GB (`TestABuilderFitsInItsMemoryWhateverIsProposed`, expected to fail). It takes no more than 1.5 pools of the room, so that new items still come.

**Still open.** That run still loses items, 14 s or more after the heal, and taking the oldest first made no difference that one run can show. One item of the oldest row, which a builder had at 44 s, was left out of two blocks.
Builders still lacked 7,000 to 13,000 cells as the first of those was proposed, and the oldest came last. So someone who did not write the fix had old rows fetched from both ends (`TestNeitherEndOfABacklogWaitsForAllOfIt`).
**That did not cure it, and may have cost something.** In one run, fewer items missed two blocks (7,736 for 9,954) and the worst wait fell from 48 ticks to 36, but more expired and more were late, as the table shows. Other changes lie between the two runs.

That run counted each proposal's segments, hostile ones among them, and showed another cause: **a proposer leaves out segments that it holds, since its fold's 28 to 33 inputs don't reach them.**
The first three proposals after the heal reached 93%, 88% and 68% of the ripe ones. Of those within 6 s of expiring they reached 167 of 192, 447 of 496 and 186 of 227. Inputs are chosen by how many cells they add, and by turns, never by expiry.
Left to try: choosing a proposal's first inputs for the cells that are nearest to expiring; folding old rows oldest first; and the same run without the fetch from both ends, which should go if it is no help.

The backlog is late, and at full size new items are late beside it: builders that are short of time stop exporting, their relays miss their vouchers, and leave them.
Not all lateness can be cured: what a network accepts in a minute at its rating is 400 MB, which a line of 1 Gbit/s does not carry in six ticks. `scenarios/open/a-backlog-on-few-long-links.toml` shows it far below that.
Left to try: fetching less of a backlog while new items are late, and keeping relays at a builder that is only short of time.

**Cost.** Nothing tells a cut from a flood that was kept back. So hostile relays that fall silent can make every builder carry 625,000 items at once, and then 125% of the rating.
While they do, a busy honest relay's backlog beyond its own savings comes no faster than each of theirs. After 100 s of that, the shared room is 690,000 items, and not 1,875,000.
Relays defer as before, since they have no memory to spare.

**Attacked.** Arrears can also fill every block with copies, and a busy honest relay's items then expired. That is mended: see [bug 28](bug-28-a-backlog-after-a-halt.md).
