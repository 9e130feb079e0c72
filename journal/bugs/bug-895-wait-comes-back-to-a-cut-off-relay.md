# Bug 895: Go's `Wait` came back to the relay that was cut off (closed)

**Found by** an independent test of [bug 854](bug-854-wait-stays-with-a-cut-off-relay.md)'s fix, on real processes.

**How it showed.** A wallet had a dead relay, one that was cut off, and a healthy one, in that order. Its `logged` item expired.

**Cause.** Each new offer began at the first relay that lacked the item. When that one failed, the next was the holder, which accepted again.

**Fix.** The offer passes over the holders. The first case is now included.

**Cost.** None.

**Test.** `TestAStrandedItemPassesOverARelayThatWontTakeIt`.
