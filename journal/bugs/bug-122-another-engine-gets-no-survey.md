# Bug 122: with another engine, a batch that was served as final was replaced

**Found by** a tester of the clients and connectors.

**How it showed.** The example rollup, with three relays, of which one was down. A payment was final in batch 17. Everything stopped, and the sequencer came back on an old or empty disk, beside the relay that had been away.
It made another batch 17, and the payment was undone: four runs of four. Stock nodes kept their batch.

**Cause.** This is [bug 1](bug-01-witnesses.md), whose fix reached only CometBFT. `embed` started an engine once the linked relays had been heard out, and no engine could ask for more.

**Fix.** `embed` starts it only after the survey of a quorum of all relays, and the status says which are awaited.

**Test.** `TestASequencerThatLosesItsDiskWaitsForAQuorumOfRelays`, in `embed`. Without the fix it has two blocks at height 1.

The first case now keeps its batch.

**Cost.** Another engine doesn't start while 45% of the relays are away, as with the stock one ([bug 100](bug-100-most-relays-away.md)). Nothing that it made meanwhile would be served.

**Attacked** by a tester who did not write it, who read the change and found no hole. The smaller case, in which the sequencer and one relay are restored while the other two are paused, was played once on real processes, and kept its batch.
