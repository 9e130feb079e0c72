# Bug 984: one side of an even fork has no alarm (open)

**Found by** the rerun of [bug 983](bug-983-an-even-fork-is-silent.md), on real processes.

**How it showed.** The four nodes that had kept running stayed ready, and served their own chain. By the code, no node need have the alarm if both sides have restarted, and an alarm that says `neither is witnessed` is gone for 60 ticks after a restart.

**Cause.** A builder names a batch as witnessed only once a quorum of relays has pledged to this life of it. A rival's commit alone looks like that of a batch which was replaced in the ordinary way.

**Why it is open.** No fix was tried. Builders could name the witnessed batch on their disks, as relays do, but the same word also makes batches final. An alarm on the commit alone would let one hostile peer stop a node.

**Test.** The last case of `TestAForkThatLeavesNeitherSideAQuorumRaisesTheAlarm` is expected to fail.

By reading, there is a second cause: `Tally.Beat` makes no pledges once it has the alarm, so such builders never tell the other side.
