# Bug 2161: an archive fetched the oldest batches last, and they were pruned first (closed)

**Found by** an independent test, on real processes.

**How it showed.** A follower that came back after 730 s, on a line of seven times the chain's pace, lost 50 batches for good. A builder that keeps all lost 44.

**Cause.** Both filled a gap from the top down, while their peers pruned from the bottom up.

**Fix.** Each first asks its peers where their batches begin, and how many they keep. What it would keep for longer than one of them, it fetches from the oldest up (`rescue.go` in `mirror` and `validator`). The old pass follows, and alone judges what is missing.

| option | verdict |
| --- | --- |
| Always go upwards | Not built. A new node beside an archive would have no recent batch for hours, and a builder deals nothing meanwhile. |
| Stay a fixed lead ahead of the peers' pruning | Not built. Builders prune in bursts, and give no sign before the first. |
| Live batches first, and then the oldest | Not built for followers. Under load that is two minutes of batches, so the two share the line. |
| Wait 1.5 s for each builder's answer | Built first. A hung builder then delayed each rebuilding, which `TestPiecesDoNotWaitForABuilderThatIsNotThere` caught. |

**Cost.** Builders have one more service, `chain-kept`. A node that keeps more than its peers has its recent stories later, and such a follower takes up to twice as long to be ready after a long outage. With equal settings the order is as it was.

**Test.** `TestAnArchiveFetchesFirstWhatTheOthersAreAboutToPrune` and `TestAFollowerFetchesFirstWhatItsUpstreamIsAboutToPrune`.
