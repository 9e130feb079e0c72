# Bug 801: one item that could not be told failed a whole call for fates (closed)

**Found by** an independent test of the operator's procedures, with [bug 633](bug-633-builders-keep-different-amounts.md).

**How it showed.** A call about 1,000 items was a 503 if one had no fate. For an item of a lost batch, that lasts for minutes, at every node.

**Cause.** The API had no word for such an item. A relay also gave up only at its first wake after the request's deadline, so what it had found never came back.

**Fix.** That item is `unknown`, and the call is a 503 only if all are. A relay wakes at the deadline. The wallets ask the next node about `unknown` items, and `tidewater fate` exits with 1 if any is left.

**Cost.** A new state, which is not final. An older wallet asks the same node again, where a 503 sent it to the next. The outside check counts an answer with an `unknown` in it as it counts a 503.

**Tests.** `TestAnItemThatCannotBeToldFailsNoCallForOthers`, `TestARelayTellsTheFatesThatItCanWithinItsTime`, and a new case in each wallet's test of one node's ignorance.

**Seen beside it, on real processes, and at 2a9c06a too.** In `exit-queue-in-churn`, one builder can't tell some fates in the seconds before a seat changes hands. In `fates-in-churn` the chain stands for 25 s, and over 400 items expire.
One of two runs of that script after this change also gave up batches 1 to 7, on starved cores. The halt is [bug 55](bug-55-a-builder-in-doubt-waits.md), and the loss, which was of batch 7 alone, is [bug 905](bug-905-final-though-never-dealt.md).
Requests for evidence got 28 to 61 503s in a run, where they got 0 or 1, and about as many succeeded. That is probably because the checker now asks nodes whose call for fates used to fail.

**In `exit-queue-in-churn` the judge was wrong.** In the run that we traced, the leaving builder decided its last block at 265.9 s, and from then on said that it was not ready: "its key has left the roster". The misses were at 266.2 to 268.3 s.
The script notes the change only when `roster submit` returns, at 268.6 s. Promise 66 is of ready nodes, so the judge now asks no fates of such a builder while its status says so. That begins after its last block, and after its last status that said otherwise. Its answers must still be true.

An independent reading found that, for a question by ID, the Go client put another network's `never` before `unknown`. It no longer does: `TestByIDAnotherNetworksNeverDoesNotOutweighUnknown`.
