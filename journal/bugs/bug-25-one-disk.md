# Bug 25: an acknowledged item was on one disk (fixed)

**Found by** the review at 2efa78f.

**How it showed.** A relay answered, and lost its disk before its next tick or while it was cut off. No builder ever had the item.

**Cause.** A relay answered once its own log was synced, and no other node kept an item on a disk until it was in a batch.

**Fix.** Receipts. A relay asks four peers to keep each new segment. Each syncs it with the aggregate proof that it came under, so no item's
proof travels and nobody proves more before the answer. A keeper makes its copies live again after a restart, and no wall clock alone deletes them. Success needs two
receipts for that very digest. Without them after 1.75 s the answer is `503 unconfirmed`, and the item is carried all the same; the clients take that as "may be included", and send the same bytes again.
One receipt is enough from one of under four builders, or from the other of two relays: the promises allow no liar there.

**Tests.** `TestAnAcknowledgedItemOutlivesItsRelaysDisk` cuts every node's power at the answer and wipes the relay; its first form showed the bug. The rest of `relay/confirm_test.go` has
one liar, copies in memory, wrong clocks, restarts and a tick of 3 s.

**Cost.** [Bug 102](bug-102-acknowledgements-take-over-a-tick.md): waits and availability. A relay also writes about four more proofs a tick (1 MB/s), and folds once more in 16 ticks.

**What it broke.** After all relays restarted in an overload, the copies told each what it had carried at the crest, and `comeback.toml` accepted 125.1% of its rating (up to 134% with other seeds).
A relay that hears almost nobody now comes back at an equal share. Charging the copies to credit did not help, and nor did bringing them back before the node has caught up. Two scenarios that had almost no slack became late, `a-long-backlog-is-late` and then `seed-3000803`.
Both waited for builders' patches, which [bug 77](bug-77-late-after-a-long-cut.md) and [bug 76](bug-76-late-as-a-cut-heals.md) describe.

**Attacked.** Someone who did not write it broke the keeper's bound on proofs. A copy whose items expire before a merge is an input of its own, and a merge took five. So four peers with short-lived items
left 363 proofs in memory after 48 s, and growing, and a keeper that restarted after its copies had expired piled up likewise. Asking again also kept a dead segment for ever. Now a merge that is cut short
is followed by another as soon as the prover's share allows, and one that is full leaves out what has expired both by a trusted clock and by the steady one since its receipt. That is the one place where a clock has a say:
an item goes only if the keepers' confirmed clocks were ahead all its life, and its relay's disk is lost too. The three tests, from `TestItemsThatExpireBetweenMergesLeaveNoPileOfProofsAndNoExtraFolds` on, failed before.
The audit let unconfirmed items count towards the 90% and `min_accepted`, excused any number at a long tick in silence, and still excused an acknowledged item that went with one disk. It no longer does.
By reading only: a stop answers those who wait for receipts, and a merge that fails or is cut by a crash loses nothing.

**A builder's memory.** One that all its feeds asked held 16 or more proofs for each, and any number if its merges fell behind. It now merges early beyond 256 proofs, and writes no new copy at 1,024, which is 128 MB.
With 40 feeds, `TestABuilderThatAllItsFeedsAskKeepsFewOfTheirProofs` saw 641 proofs before and 241 after; and with merges that hang, 1,120 and growing.

**Attacked again,** by someone who wrote none of it. Some thirty hostile feeds can fill a builder's 1,024 places: each saves its segments up, and asks for them one by one. With some about to expire, the merge then waited 4 s for a fold to take those,
and a relay that needed that keeper said `unconfirmed`. A full keeper now merges at its next tick, whatever that costs its prover. `TestPeersThatFillAKeepersCopiesCostNobodyItsReceipt` failed before.
The rule that drops expired copies was only read, and held.

**The checks.** The audit and conformance excuse an acknowledged item that went with its disk only if as many other nodes failed as give receipts.

**Liars answer first,** since they write nothing, so two of them had an item acknowledged in a healthy network before any honest keeper had it. A relay now waits for all four keepers until its next tick.
`TestTwoLiarsAreNotBelievedBeforeTheOtherKeepersHaveHadTheirTick` failed before. In the simulator the p99 of acknowledgements rose by 2 to 60 ms in six scenarios, and by 153 in `crashes`.

**Still open.** Two peers that both lie are enough if no honest keeper syncs the item in that tick, as in a cut: `TestTwoLiarsCannotHaveAnItemOnOneDiskAcknowledged`. It is lost if none gets it before the relay's disk goes.

**What closing it would take.** Any tenth of the relays may be hostile, with under a third of the builders. A relay that a cut leaves with such a set can't tell honest nodes from liars, since no message shows what a node will keep.
So no count of a relay's links is enough, and a fix must have every side with a third of the builders or fewer say `unconfirmed`.

We took that to show that no fix is possible, since each side of a cut owes 90% of its rating. **Someone who did not write the argument refuted it.** The requirements do not ask a cut-off side to accept. They say that a cut may cost time,
and that confirmed data is never lost. A side of one or two nodes says `unconfirmed` already, and its items are carried all the same. So a fix exists, and its price is availability.
Until it is built, a client that must be safe from liars keeps the bytes until the story is `included` and final.

**Receipts from over a third of the builders were tried,** in the simulator, in their cheapest form. Each builder sent one as soon as it had the segment, by way of the relay's own builder, with no sync and no tag.

| scenario | p99 of acknowledgements, ms | `unconfirmed` | verdict |
| --- | --- | --- | --- |
| `overload`, `waves`, `hostile`, `membership` | within 40 of what it was | no more | pass |
| `inclusion`, which cuts the builders in halves | 593, and 596 | none, and 102 | passes |
| `crashes` | 593, and 625 | 116, and 1,590 | passes, with 3.1% refused |
| `shards-local`, which cuts a shard off from the builders | 696, and 1,069 | none, and 1,598 | **fails:** 3.7% refused, and 0.3% may be |

So they are quick enough in small networks, which we had doubted. But a side with a third of the builders or fewer confirms nothing, and by the argument above no form of the fix avoids that. Our promises have such a side accept, and `shards-local` holds them to it.
It was not kept: it breaks that promise in every such cut, with no liar, and it was not yet safe. At full size each builder would also sync all 20,000 items a second, and the wait for builders is up to 4 ticks where an answer is due in 3.5. That was not run.

**Attacked** by a tester who did not write it: the wait for all keepers, on real processes. With one of four paused again and again, every answer was success. Their median rose from 0.26 s to 0.35, and the worst from 0.52 to 0.99. No liar was played.

**Left to try.** The same with syncs and tags, as a choice that a client makes for each request, which would cost the others nothing. A keeper whose disk is lost could be replaced. Neither is built.

## Fixed

Receipts are gone. `replicated` needs vouchers from over a third of the builders, and each builder syncs first: [replicas.md](../replicas.md). A side of a cut with fewer builders says `unconfirmed`, and still gives `logged`.
`TestNoSuccessUntilOverAThirdOfTheBuildersHaveSyncedAnItem` took the place of the expected failure. The tests that are named above went with the receipts.
