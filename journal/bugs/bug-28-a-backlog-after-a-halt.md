# Bug 28: after a halt, new items waited behind the backlog

**Found by** the review at 2efa78f.

**How it showed.** The chain stood for 57 s at the rated load. 9,276 items that were accepted after it went on expired.

**Cause.** A pool holds three blocks' worth. Each origin's oldest segments go first, and blocks stayed 10 s apart.

**Fix.** A block that has more than admission lets in between two, or the most segments, is followed at once (`chain.Interval`).

**Tests.** `TestABlockThatMayHaveLeftABacklogIsFollowedAtOnce`. The reproduction needs a million items, and is too large for CI. In it none expires now, where 17,191 did just before this change.

**Cost.** Builders derive and vote on full blocks back to back while a backlog lasts, also one of hostile relays' making.

**Still open.** A backlog of over 800,000 items takes more than the two blocks that are promised (`TestTwoBlocksHoldAFullPool`, expected to fail). We tried both cures in the simulator, on the reproduction at a tenth of its size, blocks and pool too. At its full size the runs were too slow to finish.

- **Blocks of half a pool** (640,000 at full size) passed, with nothing refused. That size can't show whether such a block is derived in time. It would not do with shards, whose pools together may hold twice as much.
  And by the arithmetic of [bug 15](bug-15-a-backlog-is-no-flood.md), hostile proposers would then take a builder past 2 GB.
- **A pool of under two blocks** (700,000) passed too, and refused 53,018 of 194,513 items that were within the rating. Today those are accepted, and some are a block later than promised.
  As we tried it, it would also refuse with no fault at all where there is no chain, since the rated load then keeps 850,000 alive.

Neither is kept: each breaks a fixed bound, to bring items one block sooner that follows at once.

**Attacked.** Someone who did not write it filled the blocks with copies of one item. Those take room, but only included items were counted, so full blocks stayed 10 s apart.
In `scenarios/slow/copies-keep-a-busy-relay-out.toml`, with a hostile tenth and a load within the rating, **2,678 items expired** (4,347 in the code before this round). Now every item in the batch's segments counts. None expires in that run, which has 12 blocks for 6.
It still fails: 2,744 of 1.9 million pairs are covered late, by 2 ticks at most, where none was before. We did not trace why. Since the changes for bugs 15 and 77 it is 856 pairs, and the worst wait is 6.6 ticks.
`TestFullBlocksFollowEachOtherAtOnce` runs CometBFT with full blocks of both kinds, and fails for copies without the change. Its rating is so small that 150 items fill one; CometBFT has still not been run with 400,000.

**Tried again: the smaller pool, with a chain and one shard.** This was simulated at a fiftieth of full size, blocks too, with 12 relays and 95% of the rating for 95 s. Nothing expired in any run.

| the pool, in seconds of the rating | missed two blocks after a halt of 70 s | refused, of 35,939 | refused for a halt of 28 s |
| --- | --- | --- | --- |
| 62, as it is | 10,946 | 2,502 | 0 |
| 36: two blocks, less six ticks at 125% | 1,554 | 12,591 | 0 |
| 29 | 0 | 16,238 | 1,271 |

Two blocks' worth is not enough, since a quiet relay keeps its share of a full pool. The pool that does pass refuses in a halt whose backlog keeps the promise today.
By the same sums it fills whenever two hostile proposers in a row make empty blocks, so that two builders could throttle the network. That is worse than a third block which follows at once, and it is not kept.
