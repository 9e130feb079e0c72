# Bug 5: a builder that held a replaced batch panicked at every start

**Found by** the review at 2efa78f.

**How it showed.** Three builders of four went back to just before a batch. The fourth had it, and died with `+2/3 committed an invalid block` as they went on.

**Cause.** CometBFT panics at a commit for a block that doesn't follow its tip, and the log replayed that.

**Fix.** Such a block never gets into consensus, and no replay can crash a builder: see bug 2.

**Test.** `TestACommitThatDoesNotFollowTheTipStopsNobody`, in `internal/world/engine/comet`, crashes the old code.
In `conformance/run fourth-builder-back-soon` the builder now stays up, and says that the chain has forked. It is then not ready, and a `decided` event has named the replaced batch. That is bug 94, and the run is marked as its expected failure.

**Cost.** See bug 2.

**Attacked.** Someone who did not write it played that scenario three times. No node crashed, the other three builders went on, and only those two promises broke.
