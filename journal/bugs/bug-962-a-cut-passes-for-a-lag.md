# Bug 962: a cut passes for a lag, and short lives are refused (open)

**Found by** an independent test of the fix of bug 960, on real processes.

**How it showed.** Two relays and a builder are cut off for 10 s. From 7 s into the cut until 10 s after it, a relay answered `relay_busy` to every item with under 14 s to live. Nothing was lost.
`conformance/run exit-queue-in-churn` failed one run of two, with 8 such refusals in 1,444 requests.

**Cause,** traced in the simulator and on real processes. Any new height counted as a sign that the builders are in reach. But about 2 s into a cut, a relay can hear of a block from before it.

**Tried, and undone** (1c26b55). A block that was sealed before the waiting segment left was a sign only if a newer block or a late voucher followed within 7 ticks.
In 427 simulated cuts of 3 to 12 s, such refusals fell from 2,489 to 32, but 164 items expired where 150 had.
[An independent test](../reviews/review-of-drains-marks-and-old-news.md) then found that it delays a true lag: with thin lines and blocks of 4 s, 821 items expired in 20 simulated runs, where 690 had.
Waiting for the next block, however long the interval, still left 786. This bug only refuses, and an expiry is worse.

**Tried, and not kept.** Never counting such a block. On thin lines blocks are old when they come, so a true lag showed later: 52 items expired in 20 simulated runs, where 39 had.
Ending a lag when a later segment is vouched for in time was not built.

**A standing pull** brings such a block more often. A notice is now no sign while no peer hears the relay, which leaves the case of a builder on the relay's own side: see [the time to final](../time-to-final.md#news-at-once).

**Seen meanwhile.** One run of `exit-queue-in-churn` failed row 14: the leaving builder did not cover 8 items in the seconds after its key had left the roster, before the script had noted that. The judge seems wrong there, [as it was for fates](bug-801-one-item-fails-a-call-for-fates.md), and was not changed.

**Test.** `TestOldNewsInACutIsNoLag` is expected to fail. `exit-queue-in-churn` has no mark for this bug, and can fail by it.
