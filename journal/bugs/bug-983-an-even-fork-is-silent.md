# Bug 983: a fork that split the builders evenly raised no alarm, or gave no checkpoint (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two of four builders and two of four relays came back on the disks of a final chain that operators had replaced. If that chain was the longer, all eight nodes were ready, with no alarm. If it was the shorter, its nodes had the alarm but no checkpoint for the cure, and its relays were ready.

**Cause.** A fork took a quorum's word, which neither side had. The status gave the node's own checkpoint only for a proven fork.

**Fix.** Once a node has checked the commit of a rival to a witnessed batch, the word of over a third of the builders is enough for a fork. That word never moves a node to another branch. A relay with the alarm is not ready while so many name a batch above its disputed pledge. Every node with the alarm gives its own checkpoint. In both cases the four returning nodes now have the alarm, are not ready, and give a checkpoint, and the cure for the shorter chain works. The other four are [bug 984](bug-984-one-side-of-a-fork-has-no-alarm.md).

**Cost.** Over a third of the builders, if hostile and holding a replaced notice, can stop a node until its operator acts. That took a quorum before.

**Test.** `TestAForkThatLeavesNeitherSideAQuorumRaisesTheAlarm` fails without the fix. The shorter chain's readiness and checkpoint were checked only on real processes.
