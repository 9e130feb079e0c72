# Bug 15: after a long cut, builders took the backlog for a flood

**Found by** the review at 2efa78f.

**How it showed.** Sixteen busy relays were cut off for 98 s, within the rating. After the heal 31,137 of their items expired.

**Cause.** A builder had only each origin's savings and a small reserve for old segments, and shut the reserve when its pool was three quarters full.
One deferred segment then made all of that origin's wait, new ones too, and they came at an equal share's pace.

**Fix.** `credit/backlog.go`. Old segments have their own balance, so none makes a young one wait. The rows of an origin's silence are its arrears: it saves for
them while it is silent, and all share a store beside. While arrears wait, the store goes to them in equal parts. The builder's memory bounds all of it, where nothing
bounded it before: no more than 930 MB of bodies. An origin's latest arrears also restore its credit, which had lapsed in the cut.

**Tests.** `credit/backlog_test.go`, with the ledger of a full-size mesh; `a-long-cut-looks-like-a-flood` and `a-backlog-meets-a-full-pool` in `scenarios/regressions`.
In the first reproduction nothing is deferred now, and none of 265,305 items expires. Both first reproductions passed again in the simulator with the lot, the smaller ledger and the trial inputs described below.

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
| and fetched from both ends, with other bugs' fixes up to 8c91f68 | 142 | 10,947,282 | 192,555 |
| and from each origin's oldest, with more inputs for what is about to expire (since undone), receipts and other bugs' fixes | 404 | 11,573,228 | 81,413 |
| and with a pull's rows in their order, at 79e6110b (its binary did not know its commit, so the report is not kept) | **3** | 11,458,913 | 138,643 |

**Memory.** Someone who did not write the fix found that the room left out the chain's ledger, which hostile arrears feed at 125% of the rating. A full room, four million included items
and the vetting of a full block came to 2,212 MB, put together in one process. Now included items count against the room. `TestABuilderWhoseRoomIsFullFitsInItsMemory` fills a builder's credit ledger at full size,
and prices what it takes by measurements at a small one: 2,184 MB before, and 1,697 MB now. The simulator has no true memory, and the real process was not measured again.
The ledger has no bound but the blocks': hostile proposers can fill it with items that no honest builder carried. Twelve such blocks beside 120 s of arrears passed 2 GB.
Now it keeps an item in about 47 bytes, where it took about 130 (`chain/inclusions.go`). A hostile third's turns in two rotations, 26 full blocks, come to 1,652 MB with all the rest (`TestABuilderFitsInItsMemoryWhateverIsProposed`).
If they made all of those expire at once it still passed 2 GB, since that block's census took 80 bytes an item more. Now a census shares a batch's IDs with the ledger if half of them close, and makes each leaf when it is needed.
That comes to 1,799 MB, and to 1,914 if just under half close, which is the most that it copies (`TestABuilderFitsInItsMemoryWhenAllThatWasProposedExpiresAtOnce`). No census's root changes. We did not time such a census.
**One that is made again from the disk has nothing to share.** If a relay asked for it when the ledger was as full again, that was 2,150 MB. Now a recount holds four million items at most (`chain/recount.go`).
A larger census is hashed a range of IDs at a time, and only its tree and the leaves that were asked for are kept. `TestABuilderFitsInItsMemoryWhileItRecountsSuchABlock` failed before, and `TestARecountGivesTheSameVerdictInAnyRoom` shows that no answer changes.
For the largest that reads the batches three or four times, where it was once, and searches wait meanwhile. It was measured at a hundredth of that size, and not timed.
Shorter block intervals than the target's give them more turns.

**Why items still expired.** We traced each segment of the oldest rows through the proposals after the heal. The oldest items have two blocks, proposed 11 and 14 s after it.

- **A proposer left out segments that it held,** since its fold's 28 to 33 inputs did not reach them: 7%, 12% and 32% in the first three. We tried up to as many inputs again, for items that would not live until the next block, the nearest first.
  With that alone, in a run that we stopped at 82 s, 171 segments had an item about to expire, and only 6 had ever been out of reach. The proposer had lacked nearly all the others.
  But each longer fold dates its block later. In the last run the second block's date was 53.95 s, where it had been 52.89, and items begin to expire at 52.5. More expired, and 20,220 missed two blocks where 7,736 had. **So that is undone,** though other changes lie between the runs.
- **Fetching from both ends** (`TestNeitherEndOfABacklogWaitsForAllOfIt`) began at rows that squatters had filled, so the oldest honest rows were in the middle, and came last. Now such a pull begins at the oldest row of an origin drawn by lot (`TestHostileOldRowsDoNotPutOffTheOldestOfABacklog`).
  That replaces the pull from the oldest end. With it the second proposer lacked none of the oldest rows' segments, for 350, but the first lacked 4,457, for 2,727 (in that run relays and builders also folded old rows oldest first).

**Why neither helped** was found by someone who did not write them. The oldest row reached the median builder 8 s after the heal, and the row three ticks younger after 4.5.
A pull that began at the oldest row was sorted youngest first before it was sent. It asks for as many segments as usually fill an answer, and an answer that is full leaves out the last rows.
So the oldest rows were asked for again and again, and left out of each answer until all the rest had come. The tests had missed it, since their pulls were of less than a row. Now a pull's rows stay in their order.
In `TestAnAnswerThatIsFullDoesNotLeaveOutTheOldestRow` the oldest of 60 came last before. In `scenarios/open/the-oldest-of-a-late-backlog.toml` 2,030 items expired, and now none does; in two variants it was 207 and 3,664, and none.

**Still open. At full size 3 items still expired,** and 11,781 missed their two blocks. We have not traced those 3, but arithmetic had predicted a few. The oldest expire from 14.5 s after the heal, and the second block is dated 15 s after it, so some have only the first.
The promise of two blocks does not owe those, but the scenario wants none to expire. About 3% of the oldest row's 5,000 items are such, which is the size of the earlier counts. In the last run a block was dated 52.76 s, and items begin to expire at 52.5. Two things can still keep them out of that block:

- Its fold did not reach 7% of the old segments that the proposer held. Those that come early have longer to be folded, so this may be less now.
- A full block gives the busiest origin two or three segments, and its fresh ones that came before its backlog go first.

The backlog is late, and at full size new items are late beside it: builders that are short of time stop exporting, their relays miss their vouchers, and [leave them](bug-95-a-storm-of-dials.md).
Not all lateness can be cured: what a network accepts in a minute at its rating is 400 MB, which a line of 1 Gbit/s does not carry in six ticks. `scenarios/open/a-backlog-on-few-long-links.toml` shows it far below that.

**Cost.** Nothing tells a cut from a flood that was kept back. So hostile relays that fall silent can make every builder carry 625,000 items at once, and then 125% of the rating.
While they do, a busy honest relay's backlog beyond its own savings comes no faster than each of theirs. After 100 s of that, the shared room is 690,000 items, and not 1,875,000.
Relays defer as before, since they have no memory to spare.

**Attacked.** Arrears can also fill every block with copies, and a busy honest relay's items then expired. That is mended: see [bug 28](bug-28-a-backlog-after-a-halt.md).
Someone else ran the ledger's random tests of leaps, gaps and censuses with only four keys for all items, and with serials about to wrap around. No item was included twice, or denied wrongly.

**Attacked** by a tester who did not write it: the census that shares its IDs. 3,000 random ones, with many IDs that begin alike, had the same roots as by the old method, and a tenth were asked for every leaf. On real processes, with builders and relays that lost their disks, no final story contradicted the chain. Memory was not measured again, nor the long cut played.

**Attacked** by a tester who did not write it. The recount in ranges was only read, since it takes over four million items. No fault was found.

**Left to try.** Trace the 3, in `tidewater run --simulate scenarios/slow/sharded-long-cut.toml`, which takes about 25 minutes on three cores. Then: inputs for what is about to expire in place of others, and not beside them. [Two other ideas](#a-backlog-ahead-of-fresh-segments) are below.

**Attacked** by a tester who did not write it. On real processes three relays of six were cut off twice, for 85 and 90 s, under a load of a few dozen items a second; the second time all builders and the cut-off relays also restarted just after the heal. Every acknowledged long-lived item was included, and no answer was wrong. That is far below full size, and lateness and memory were not measured.

**On thin lines a backlog now gives way** to new items: see [full lines](../full-lines.md). The backlog itself is still late, in `scenarios/open/a-backlog-on-thin-lines.toml` too.

## Short lives amid a backlog

**How it showed.** Two relays are cut off for 40 s, and their backlog takes a thin line 11 s. In its middle are about 50 items with 7 s left at the heal. They all expired, though the rest had a minute to spare.
That is `scenarios/open/short-lives-amid-a-backlog.toml`. Every figure below is simulated.

**Cause.** A builder fetches a backlog by its rows. It can't know what expires first.

**Fix.** The relay does know. In a link's first six offers, it exports to its builder the segments that can't wait, with those that they link to, if they are behind over an answer's worth that can (`publish/overtake.go`).

| expired, with seeds 1 to 3 | one builder | four |
| --- | --- | --- |
| before | 49, 54, 52 | 49, 54, 52 |
| with the last 8 ticks' segments still going first | 10, 7, 9 | 10, 10, 9 |
| now | 0, 0, 0 | 0, 0, 0 |

**Cost.** Such a builder can get the relay's other segments up to six ticks later, new ones too. Late pairs changed by between -10% and 2%, and items that missed two blocks by between -10% and 19%.
That broke the six ticks on wide lines, and was [bug 900](bug-900-short-lives-hold-up-a-backlog.md). A link now has one such export.

**Tried, and not kept: a cap on what a relay holds unvouched,** at 20 segments. In three such cuts at twice the load nothing expired, where 36, 0 and 49 had, and late pairs fell from about 40,000 to 0, 0 and 2,125.
But the relays refused 45,000 of 61,000 items, nearly all of which would have been included. Every cut of over 10 s would break the promise that each side accepts its load.

**Tried, and not kept:** a builder sends such segments on unasked. Beside an earlier form of the fix, 2 expired among four builders, and not 10. The present form needs no such help there.

**Still open.** The fix needs the backlog's relay to be up, and most of its backlog to have time to spare. With a few short lives in every segment, 219 expired where 237 had, counting those that ended during the cut.
`sharded-long-cut.toml` was not played again. Its relays' backlogs are mostly too small for this fix to act, and its 3 items have still not been traced.

**A cap by an item's life is kept,** as [bug 960](bug-960-short-lives-are-taken-while-builders-lag.md): short lives are refused while new segments are late, whatever holds those up.
No cap reaches the backlog's own expiries at full size. Those are of its oldest rows, which were accepted before any relay could know of the cut.

## A backlog ahead of fresh segments

**Tried, and not kept.** If an origin had a late segment that would not live until the next block, the proposer put that origin's fresh segments last, unless they were overdue or could not wait either. It saved no item.

| simulated, one run each | accepted | expired without it | with it |
| --- | --- | --- | --- |
| 56 of 64 relays cut off for 50 s, at 11,000 items/s, with lives of 62 to 68 s | 725,064 | 0 | 0 |
| the same, with lives of 57 to 60 s | 725,064 | 0 | 0 |
| `sharded-long-cut` with 200 relays, 7 builders, 2 shards, a twentieth of the load and rating, seed 1, and lives of 40 to 50 s | 47,372 | 244 | 244 |

With its own seed and lives, and without the trial, that smaller network had no late pair and lost nothing. The full size was not played, since [a quarter of it passed 35 GB](../builders-under-siege.md#what-to-try-next).

**The 244 were traced.** Every builder had covered them all within 0.7 s of the heal, at 38 s. The next block was dated 45.8 s, and its fold reached every segment with an item that could not wait.

- 228 expired before that date. Only an earlier block could save those, and at such intervals [bug 41](bug-41-items-that-no-block-can-include.md) says why there is none: hostile turns would come faster than a builder's memory allows.
- 16 expired in the 0.9 s until the following block. They were of six relays that had turned squatter since they accepted them, and the proposer had left their segments out when it shared the block.

Neither kind lived for two blocks after the heal. This does not tell what the 3 at full size were.

## Late pairs that are included first

**How it showed.** `scenarios/open/a-dead-relays-backlog-among-squatters.toml` failed its mark at 3ebabb99: 253 pairs were "never covered before its inclusion", by 3.3 ticks, and the mark named only "covered late".
It had passed at 7c1fe09d, but no commit between them is at fault. **One binary and one seed gave different runs.** Every figure below is simulated.

| the scenario's own seed | runs | runs with the 253 | late pairs under both names | worst, in ticks |
| --- | --- | --- | --- | --- |
| 190fcbe3 | 13 | 0 | 18,496 | 3.1 |
| 7c1fe09d | 13 | 7 | 13,240 | 3.3 |
| 3ebabb99 | 9 | 3 | 13,240 to 17,968 | 3.3 |
| d11e7985 | 9 | 4 | 13,240 to 17,968 | 3.3 |
| with the fix below | 6, with identical reports | 6 | 17,968 | 3.3 |

**Why the runs differed.** A builder sizes a want by the weights of the origin's segments that came before, and that estimate depends on their order. `Backfill.review` took them in a map's order.
Now it takes rows from the oldest, and builders by their numbers. `TestTheSameBacklogIsAlwaysAskedForInTheSameWants` fails without the order of the rows. The order of the builders has no test.

**The backlog did not become later on the whole.** The same totals come with the 253 and without them: 13,240, or 12,987 and 253. We compared counts, and not the pairs one by one.
The 253 themselves are a little later: they are still uncovered 3.3 ticks past their deadline, and at 190fcbe3 every pair was covered by 3.1.
Other seeds, one run each, before the fix:

| late pairs under both names (worst, in ticks) | seed 2 | 6 | 7 | 10 | 11 | 12 | 3, 4, 5, 8 and 9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 190fcbe3 | 22,488 (2.8) | 17,612 (2.0) | 951 (0.1) | 17,560 (2.4) | 4,964 (1.4) | 6,840 (1.9) | 0 |
| d11e7985 | 11,846 (4.3) | 18,695 (2.3) | 0 | 12,528 (1.5) | 2,002 (0.4) | 4,209 (1.9) | 0 |

Seed 2's worst and seed 6 are later, and the rest are not. No item expired. Seed 2 has 254 pairs under the second name at 190fcbe3, so those are older than the blocks of younger rows (5fccbaee), which we had suspected.

**The mark** now has both names, with caps of 21,400 and 600, where the one name had 22,000. The worst may still be 7 ticks.
Someone who did not write it found it looser in the letter, since it passes a run that the old mark failed, but with cause.
