# Bug 898: builders that keep wrong clocks halt the chain (open)

**Found by** an independent test of [bug 870](bug-870-the-first-clock-wins.md)'s fix, on real processes whose clocks could be set.

**How it shows.** All nodes restart, and one builder of four stays down. No batch came in the next 100 s, and `replicated` items outlived their expiry, in three cases:

| 100 s fast | they start | at 2a9c06a |
| --- | --- | --- |
| two builders | last | They learnt the time, and the items were included. |
| two builders | first | They misled everybody, in the simulator. They still mislead the relays, which then say 503. |
| one builder and one relay | first | They misled everybody. |

**Cause.** The wrong builders keep their own time, so no quorum shares one. This is the cost of bug 870's fix, and it is within the fault model.

**Why it is open.** No fix was built. Each case has a mirror, in which the nodes see just the same, but the other clocks are the wrong ones. To give way here is to misdate batches there, which is worse.
In the third case the two other builders are no quorum, so its mirror is within the fault model too.

**Test.** `TestAQuorumComesToTheRightTime` is expected to fail.
