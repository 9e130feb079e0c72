# Bug 1052: a relay rejected an expiry that the next batch could still include (closed)

**Found by** a property test in the gate, `TestNoWayPastAFalseDateIncludesAnItemTwiceOrOneThatWasDenied`. It failed about once in a few thousand cases, and a run draws 100. It was not shown on real processes.

**How it showed.** Clocks leapt ahead, a batch included an item, and the clocks fell back. `Head.RulesOut` then held for an expiry, so a relay would say that no batch can include the item. The next batch included it.

**Cause.** Whether the end of a far run closes its expiries depends on the next head's cleared time, in two ways: that time may have reached the run, or have come within 780 s of its latest expiry. `RulesOut` worked it out for the earliest cleared time only.

**Fix.** It now holds only if the earliest and the latest cleared time both close the expiry. If only the earliest does, the relay says `503 not_ready` until the next batch settles it. It accepts exactly what it did before, since an item that it accepted there could be barred. No rule of the chain changes.

**Test.** `TestAnExpiryThatTheNextBatchMayLeaveOpenIsNotRuledOut` is a fixed case. The property test keeps all that it asserted, and also checks that no batch closes an expiry that a relay would have accepted. Its failing seed, 11550204847478563645, passes.
