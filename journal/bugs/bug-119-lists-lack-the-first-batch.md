# Bug 119: wiped builders' lists lacked the first batch

**Found by** the outside check. In one run of `conformance/run stale-relay-first` at 4400c9d7, for under a second as the chain resumed, builders listed batches from height 2, and accounts' lists lacked items of batch 1. They should have said 503.

A tester of the core then showed it with no disk lost: a cut of 15 s during a backfill left the list short for 16 s. A tester of the promises saw empty lists, and a 404 for `latest`, after a loss.

**Cause,** by reading. The builders first heard of batch 1 from the one relay that was back, and went on without it. Their backfill failed, since the relays with its pieces were away, and it then paused for longer each time.
A hole counted as awaited only during the first pass, or until the next block. When the other relays returned, the later batches came first, and the hole passed for settled. If its items had expired, no head named it as lost either.

**Fix.** Whether a hole is awaited now follows from the state, and not from what the backfill is doing. It is, even if the chain has given it up, until a quorum lack it and so many of the builder's relays have answered that the rest can't matter.
Meanwhile every list that would reach it is a 503, and the backfill tries each second. Afterwards the list of batches says `incomplete`, as an account's did. And `latest` is a 503, where it was a 404, if all that is witnessed is gone.

A second pass could also find nothing to do, if the keeper had yet to apply what was above the hole, and no more then followed. It now begins at the batch that was skipped: `TestTheBackfillKeepsTryingForWhatTheKeeperHasSkipped`.

**Tests.** `TestAHoleIsAwaitedWhileTheRelaysThatCouldFillItAreAway` and `TestAListThatBeginsAboveAHoleSaysSo` fail without that. `TestRelaysThatAreAwayAreNotTakenToLackAPiece` is for the dealer's part. The script's mark is gone.
Its judge excused any list below a loss that a head had named. It now does so only if the list says `incomplete`, and excuses no 404 and no pending story there.

**Cost.** A builder with a hole, which can't reach enough of its relays to tell, refuses accounts' lists and the list of batches from below the hole until it can. It still lists from above it.

**Attacked** by a tester who did not write it, by reading, and with the cut of 15 s during a backfill on real processes. The list was 503 until it was whole, so that case no longer shows. `stale-relay-first` was not played again.
