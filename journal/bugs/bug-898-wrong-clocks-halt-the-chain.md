# Bug 898: builders that keep wrong clocks halt the chain (open)

**Found by** an independent test of [bug 870](bug-870-the-first-clock-wins.md)'s fix, on real processes whose clocks could be set.

**How it shows.** All nodes restart, and one builder of four stays down. No batch came in the next 100 s, and `replicated` items outlived their expiry, in three cases:

| 100 s fast | they start | at 2a9c06a |
| --- | --- | --- |
| two builders | last | They learnt the time, and the items were included. |
| two builders | first | They misled everybody, in the simulator. They still mislead the relays, which then say 503. |
| one builder and one relay | first | They misled everybody. |

**Cause.** The wrong builders keep their own time, so no quorum shares one. This is the cost of bug 870's fix, and it is within the fault model.

Since bug 870 was fixed in full, one wrong clock is enough wherever the other builders that are up are no quorum: beside a dead builder of four, or among three builders or fewer. The chain goes on by itself once the clock is set.
On [real processes](../reviews/review-of-first-clocks-turns-and-restores.md#bug-870-against-its-cost), one builder restarted 1 s fast, and no batch came in the 24 s until it was mended. Of `replicated` items that lived 12 s, 20 of 29 expired with three builders, and 22 of 25 with four of which one was dead.

**No fix is possible.** Take a quorum of builders that are up, and let the rest be down. Some of them, A, have one time. The others, B, have just started, with clocks that are E ahead of it.

| run | what happened | wrong clocks |
| --- | --- | --- |
| 1 | The machines of B have fast clocks. | B's |
| 2 | Every other machine was suspended for E, with both of its clocks standing still. Or it restarted E slow. | A's, and the relays' |

A and B are each short of a quorum, so the fault model allows both runs. Every node has the same disk, clock readings and messages in both, and so acts alike in both. The true times differ by E.
So a batch has the same date in both runs, and if E is over four ticks it breaks promise 1 in one of them. No batch may be made. If B is behind, the same holds with A restarted E fast.

Only one case has no such mirror: B is behind a time that an honest steady clock has carried from a quorum. B then knows that it is wrong. But it doesn't know the right time, since that steady clock may have stood still too.

**Tried.** Trusting steady clocks, as bug 870's page tells. It went on in run 1, and so took the wrong time in run 2.

**Tests.** `TestAQuorumComesToTheRightTime` is expected to fail. `TestMachinesThatStoodStillMisleadNoBuilder` plays the one run and judges it as both: it must pass as run 2, and is expected to fail as run 1.

**Three attempts failed,** each run once in virtual time. If the learning builder counts itself in the quorum, four tests of bug 870 fail.
If it does so only within two ticks of its own clock, those pass and the 1 s case is cured. But with two builders and all relays 1.25 s fast, a third builder with a good clock then takes their time, and a quorum is 1.18 s off.

The third had a tighter bound. In each row one builder of four is dead, and ticks are 500 ms. First a builder restarts fast, by 350 ms to 1.1 s.
Then two builders and all relays restart wrong alike, in steps of 50 ms, and a third follows whose clock is right, or off by 250 ms the same way. The error is the largest with which all three were ready.

| bound | cures a clock that is fast by up to | a quorum's error | if the third is off by 250 ms |
| --- | --- | --- | --- |
| none, as now | | 300 ms | 550 ms |
| 450 ms | 450 ms | 450 ms | 700 ms |
| 750 ms | 750 ms | 750 ms | 1 s |
| 950 ms | 950 ms | 950 ms | 1.2 s |
| 1 s | 1 s | 1 s | 1.25 s |

So whatever error a bound cures, it lets a quorum have. Promise 1 allows 1 s, half of which is for the seal. No bound cures the 1 s case within that, and none was kept.
These runs measured the builders' times, and not batches' dates. In the simulator the same faults neither halted the chain nor misdated a batch, with a bound or without, so it could not judge them.
The argument above covers only errors over four ticks. A rule by which both sides move, and meet halfway, was not tried.
