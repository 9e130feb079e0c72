# Bug 41: relays accept items that no block can include (partly fixed)

**Found by** the review at 2efa78f.

**How it showed.** With blocks 12 s apart, 1,617 of 3,014 items that lived 4 to 10 s expired. With blocks further apart than any item lives, two thirds of all did.

**Cause.** Genesis bounded no interval, and the least lifetime was six ticks whatever the interval.

**Fix.** Genesis refuses an interval that an item can't outlive twice, after its delivery: 58.5 s with the usual tick. With blocks over six ticks apart, the least lifetime is six ticks and an interval.
Wallets in Go take it from genesis.

A proposer also left out all of the last three ticks. It now takes a young segment if an item in it can't wait for the next block: 2,048 items at most, since voters may have to fetch them.

**Tests.** `TestCheckNamesTheSetting`, `TestAnItemMustLiveThroughItsDeliveryAndALongBlockInterval`, and `scenarios/open/lives-shorter-than-a-block.toml`, whose items are now all rejected, which the audit fails.
With lives of 13 to 18 s in that scenario, 1,799 were accepted and none expired; the old code accepted 3,014, and 5 expired.
`TestABlockTakesAYoungSegmentOnlyIfItCannotWaitForTheNext`, and `scenarios/regressions/lives-that-just-miss-a-block.toml`: with blocks 2 s apart, 42 of 3,014 items that lived 3.2 to 6 s expired, and now none does.

**Cost.** No network can have blocks over 58.5 s apart. With blocks 10 s apart an item needs 13 s, where it needed 3, and many that would have met a block are rejected.

**An early block.** With blocks 3 s apart, 28 of those items still expired. So where the interval is over 4 ticks and at most 6, a height's first round now begins 4 ticks after the last block.
Its proposer waits until the block is due, unless it holds an item that can't wait (`chain.Leeway`). Voters need not agree on that, since they take a block whenever it comes.

| simulated, of 3,014 items | expired before | now | blocks before | now |
| --- | --- | --- | --- | --- |
| 3 s apart, lives of 3.2 to 6 s: `scenarios/regressions/lives-of-one-block-interval.toml` | 28 | 0 | 24 | 31 |
| 3 s apart, lives of 3.15 to 3.2 s | 354 | 0 | 24 | 31 |
| 2.5 s apart, the same lives | 17 | 0 | 28 | 32 |

With 1, 1.5 and 2 s none of those lives expired before either. `TestABlockComesEarlyOnlyForAnItemThatCannotWait` shows it in the real engine.
The cost is that any client can have half as many blocks again at those intervals. An item of the least life still can't outlast a failed round, or a way of all six ticks; no promise says that it does.

**Judged by the next block.** With longer intervals, a relay gave 422 to every item that lived under six ticks and an interval, though the next block would have taken many. It now goes by when that block is due (`ingress/lifetime.go`).

| such an item | answer |
| --- | --- |
| has six ticks to reach that block, and lives until six ticks after it is due | accepted |
| any other; or there is no block yet, or the last was so full that the next follows at once | 503 `not_ready` |

An item that is so accepted has an expiry which was accepted before too, had it come at the last block's date. `TestAShortLifeIsJudgedByWhenTheNextBlockIsDue` failed before.
In the scenario, simulated, all 3,014 items were rejected. Now 332 are accepted and all of those included, 1,611 are refused, and 1,071 rejected.
`TestAnItemMustLiveThroughItsDeliveryAndALongBlockInterval` sends its item before any block, so it now wants the 503.
The cost: an item that is so accepted expires if that one block is over six ticks late, or its proposer is hostile. And a client that retries the 503 spends a few tries before it gets a 422.

**No more rejections.** The 422 was for an item that expires before the block is due. But a block can come early: in an embedding chain's engine, or after one that was full of copies or expired items. So that case is deleted, and such an item is refused like the rest.
In the scenario, simulated, the same 332 are accepted, and none is rejected where 1,071 were. `TestAShortLifeIsJudgedByWhenTheNextBlockIsDue` wants the 503, and failed before.

**Still open.** With longer intervals, items of 3 s and more are still refused: 89% in the scenario, which is expected to fail for that. And an embedding chain's engine keeps its own pace.

While blocks keep their interval, no rule can avoid both. Send an item that lives less than an interval and its way, so that it reaches the proposer just after a block. No block includes it, so it is either rejected or expires.
Nor can a relay reject just those: it must answer before it knows how long the way and the next round will take.

**Tried.** Six ticks and an interval as the least life, whatever the interval. Nothing then expired with blocks 2 s apart, but 24% of items that live 4 to 8 s were rejected, though all would have been included.

**Attacked** by a tester who did not write it, on real processes, with four builders and blocks 3 s apart. Long lives left the interval as it was. Lives of 3.1 to 4 s brought blocks 1.95 to 2.01 s apart and no sooner, with no round lost, and all 821 were included.
With a tick of 3 s, blocks came 12 s apart in place of 18. Builders were then killed, stopped or paused 11 times at 3 s, each time just as a first round began. The longest gap was 6.5 s, in which short-lived items expired, and each date was within 0.9 s of its decision.
Signatures were not recorded. By reading, the wait comes before the signer, whose rules are the same.

**Left to try.** Early blocks at longer intervals too, with the least life back at six ticks. We did not, since any client could then have five times the target's blocks.
A hostile third would have five times the turns, and [a builder's memory](bug-15-a-backlog-is-no-flood.md) holds only twice 13 of their full blocks. Early blocks would first need a smaller limit of their own.
