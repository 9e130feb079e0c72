# Bug 941: a gateway's vouchers took a second round while builders were hostile or down (fixed)

**Found by** the simulated scenarios, as the cost of a fix for [bug 520](bug-520-large-orphans-are-late.md).

**How it showed.** As in [bug 562](bug-562-excess-is-unconfirmed-under-attack.md): a gateway restarts beside two hostile builders of seven, and up to 5% of the requests ended `unconfirmed`, where 1% may. No item was late or lost.

**Cause.** Most of its segments are excess. With two builders of seven silent, a voucher waits until all five others have the segment, and each knows that the rest know so.
A builder learnt that only from answers to its own questions, which go at its wakes, one at a time, and two or three in a tick. Many were spent before the fifth builder had the segment.
In a trace of seed 1, the third voucher reached the relay 0.4 to 0.7 s after the fifth builder had the segment. That was just in time.

It was too late once [calls' proofs took turns](../proofs-in-calls.md). A bequest of hostile relays' segments then costs an heir one export, so the fifth builder has the gateway's segment a tick later. The trace's unconfirmed requests came in two bursts, each after a segment that a builder got a tick late.

**Fix.** A list now carries the giver's own word on each segment whose voucher it withholds: that it keeps the segment, or knows it to be secured. The heir counts that as it would count an answer, before it gives its own (`Will.Hear`).
So the fifth builder's first question secures the segment at the other four, and their answers release its voucher. The thresholds are unchanged, and so is the number of calls that a builder may make. A list has one more byte for each segment.
In the same trace, the third voucher now comes 0.0 to 0.3 s after the fifth builder has the segment.

| simulated `a-gateway-returns-among-hostile-builders` | % `unconfirmed`, with seeds 1 to 12 | over 1% |
| --- | --- | --- |
| before 23592875 | 0.6, 0, 1.7, 0, 0, 0, 0.5, 0, 0, 0, 0.7, 0 | 1 |
| 23592875: claims count over all of a key's lives | 3.4, 0, 3.4, 0, 0.1, 0, 0.5, 0, 0, 0, 0.7, 0 | 2 |
| a8cb9e40: calls' proofs take turns | 0.8, 2.2, 0.4, 0, 0.2, 1.9, 2.9, 0.6, 0.1, 5.0, 2.0, 0.2 | 5 |
| the fix | 0.06, and 0 with the other eleven | 0 |

Seeds 13 to 24 were not looked at until the fix was written. Just before it, ten of them had some, and three had over 1%. With it, two have 0.1%, and the rest none. `seed-56016-a-gateway-returns` has 0.17%. Nothing was played on real processes.

**Tried.**

- A builder asks again at once, and has a third question in a tick. That was kept, since it mends the vouchers of a backlog. It did not mend these runs.
- A question at every wake, on top of the fix, changed one segment of twelve in the trace, and was not kept.
- [One question](../one-question.md) was suspected, since the scenario's own seed passed just before it and failed after. The table shows that other seeds already failed. The late requests waited for vouchers, and none for a fate.

**Left.** A bequest still costs an export, and the p99 of `replicated` in these runs is 1.2 to 1.9 s, of the 1.9 s that a relay waits. Bequests under the export's proof would get that tick back.

**Tests.** `TestTheLastOfAQuorumToGetASegmentVouchesAfterOneQuestion`, `TestOnlyTheWordOfAnotherSeatedBuilderCountsAndOnlyOnce`, and the two scenarios, in `regressions`.
