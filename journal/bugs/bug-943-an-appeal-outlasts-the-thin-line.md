# Bug 943: an appeal to a stopped builder keeps a line that has recovered (open)

**Found by** [an independent test of the fix](../reviews/review-of-vouchers-twins-and-thin-lines.md) of [bug 770](bug-770-a-line-too-thin-for-one-proof.md), on real processes.

**How it shows.** A relay's uplink is 120 kbit/s. The builder that takes its second appeal is paused after the handshake, and the line recovers. In two runs `replicated` came back after 29 and 23 s, and 9 and 3 `logged` items expired.
Before 770's fix that took 13 and 10.5 s, and 0 and 5 expired.

**Cause.** While `appealHasLine`, a relay sends no proof and dials nobody, so it can't find out that its line is well. It waits out the call, which 770's fix lets grow from 16 s to 120.

**Why 770's fix stays.** Without it, that line alone cost 12 of 15 items. This also takes a builder that stops, or is hostile, within one call.

**Fix, in part.** The relay asks its kernel how the call fares (`p2p/stall.go`). If for 4 s no byte has been acknowledged, received or in flight, the builder's machine has all that was sent, and the builder has stopped.
The call ends, and on a choked line the next builder is called at once, with no more time. That call finds out whether the line is well.
Silence counts only if the call's own round trips have varied by 100 ms, which shows that its acknowledgements come from beyond a queue.

Real processes: three relays and four builders. `tc` holds one relay's uplink to 120 kbit/s, and lives are 55 s. After an appeal has run out of time, the next one's builder is paused in the middle of the call, and the line recovers.

| | runs | `replicated` again after | expired, of those that had 12 s to live at the recovery |
| --- | --- | --- | --- |
| before | 2 | 23 and 24 s | 16 and 9 |
| now | 3 | 8 s in each | 0 in each |

In one run of each kind other items expired too, which were older. With no pause, no call was ended: at 60, 120 and 250 kbit/s under `tc`, and at 80 and 120 behind a proxy.

**Tried, and not kept:** ending any call in which no byte has moved for 4 s. A TCP proxy before the thin line acknowledges most of a proof at once, and then seems silent for longer than that.
Behind one, at 80 and 120 kbit/s, it ended two or three healthy calls in each of three runs.

**Cost.** A builder that takes over 4 s to answer such a call's list is passed over, where it had 16 s.

**Still open.** The relay waits out the call as before if a proxy hides the line (31 to 33 s in three runs, with an earlier form of the fix or none), if the builder's machine is dead, so that bytes stay in flight, if a hostile builder reads slowly, and on macOS.
If the line stays thin, the stopped builder's kernel goes on taking bytes, and the fix did not act in two such runs. The simulator has no kernel, and reports no stall.

**Left to try.** Have the builder tell of its progress in the call, which needs a new protocol version.

**Tests.** `TestAnAppealStallsOnlyIfItLeavesItsThinLineIdle`, `TestAFlowCountsTheBytesOfBothDirections` and `TestAnAppealThatStallsOnAChokedLineIsFollowedAtOnceByOneAsLong`. Only the runs above join those parts.
`TestALineThatRecoversIsNotLeftToAnAppealWhoseBuilderHasStopped` is still expected to fail.

## The cap

An appeal was first capped at 32 s, however many had run out of time, and a builder waited no longer for one either.
The cap is what an item of 60 s can waste: delivery takes 3 s and two blocks 20, which leaves 37. So the wait no longer grows with the fault, and the bug is only lateness.

**What it gives up** is lines that need over 32 s for a handshake and a proof. This is `an-appeal-needs-more-time` with other lines and lives, simulated once each. Of 37 items, 25 are pending when the line falls.

| uplink, kbit/s | lives | expired before | now |
| --- | --- | --- | --- |
| 60 and 120 | 60 and 110 s | 0 | 0 |
| 50 | 110 s | 0 | 0 |
| 35, 40 and 45 | 110 s | 0 | **25** |
| 40 | 60 s | 25 | 25 |
| 20, 25 and 30 | 60 and 110 s | 25 | 25 |

A real appeal once got only 45 kbit/s of a line of 120 ([bug 770](bug-770-a-line-too-thin-for-one-proof.md)), so real lines are likely to be given up at higher rates than these. That was not measured.

**Wrong guess:** that a third call, of 64 s, comes too late for any item. It saved those of 110 s in the third row.

## A call that fills its line goes on

Those 25 items were a new loss. A second call may now last 64 s, but it ends from 32 s on unless bytes have come through a queue in the last 4 s (`p2p.stalls`).
A dead machine takes no bytes, a slow reader's don't queue, and a proxy or macOS shows none, so each of those still has 32 s. The simulator goes on while the call is on the line and its builder runs.

| simulated, lives of 110 s | expired with the cap alone | now |
| --- | --- | --- |
| 30, 35, 40 and 45 kbit/s | 25 | 0 |
| 20 and 25 | 25 | 25 |

**Real processes** under `tc`, one run each, say little, since most handshakes fail on such lines. At 100 kbit/s nothing expired with either rule. At 80, nothing did with the cap alone, and 26 items did with this rule, in a run whose first seven calls got no handshake.
At 40 and 60 both lost all that was pending, which is [bug 770](bug-770-a-line-too-thin-for-one-proof.md). One call at 60 went on for its 64 s.

**Not chosen:** calls of 16, 32 and then 64 s. A dead builder would hold the third for all its time.

**Left.** Behind a TCP proxy, and on macOS, a line that needs over 32 s is still given up. A hostile builder that delays its acknowledgements can pose as a thin line, and hold the relay for 64 s. Both are by reading.

**Tests.** `regressions/an-appeal-fills-its-line`, and `TestAnAppealStallsOnlyIfItLeavesItsThinLineIdle` for the calls that end at 32 s.
