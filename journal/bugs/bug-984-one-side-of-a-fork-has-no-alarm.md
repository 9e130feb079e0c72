# Bug 984: one side of an even fork has no alarm (open)

**Found by** the rerun of [bug 983](bug-983-an-even-fork-is-silent.md), on real processes.

**How it showed.** The four nodes that had kept running stayed ready, and served their own chain. When both sides had restarted, and the earlier chain was the longer, none of the eight nodes had the alarm. By the code, an alarm that says `neither is witnessed` is gone for 60 ticks after a restart.

**Cause.** A builder names a batch as witnessed only once a quorum of relays has pledged to this life of it. A rival's commit alone looks like that of a batch which was replaced in the ordinary way.

**What was tried.** A builder went on pledging after the alarm, and from 24 ticks after its start named the witnessed batch on its disk. What an alarm takes was unchanged. On real processes:

- With the earlier chain the longer, all eight nodes had the alarm in four runs of four, and the cure worked for either chain.
- With the earlier chain the shorter, the later chain's nodes stayed ready. The earlier chain's nodes take the later tip before they can tell, and stop offering their own, so the others seldom see a rival's commit. With or without the change, a builder of the earlier chain sometimes had no alarm either.

**Why it is open.** That change is not in this code. It passed the tests of finality, the machines and the node, but was not run through the simulated scenarios or `tidewater forks`, and a builder's word also makes batches final. An alarm on the commit alone would let one hostile peer stop a node.

**Test.** The last case of `TestAForkThatLeavesNeitherSideAQuorumRaisesTheAlarm` is expected to fail.

By reading, there is a second cause: `Tally.Beat` makes no pledges once it has the alarm, so such builders never tell the other side.
