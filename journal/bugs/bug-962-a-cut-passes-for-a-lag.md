# Bug 962: a cut passes for a lag, and short lives are refused (open)

**Found by** an independent test of the fix of bug 960, on real processes.

**How it showed.** Two relays and a builder are cut off for 10 s. From 7 s into the cut until 10 s after it, a relay answered `relay_busy` to every item with under 14 s to live. Nothing was lost.
`conformance/run exit-queue-in-churn` failed one run of two, with 8 such refusals in 1,444 requests.

**Cause,** traced in the simulator and on real processes. Any new height counted as a sign that the builders are in reach. But about 2 s into a cut, a relay can hear of a block from before it.

**Fix, in part.** A block that was sealed before the waiting segment left is a sign only if a newer block or a late voucher follows within 7 ticks.
In 427 simulated cuts of 3 to 12 s, such refusals fell from 2,489 to 32.
In two runs of `exit-queue-in-churn` on real processes, with a build that logged both rules, the old rule saw six lags and the new rule none. Row 23 held in both.
One of them failed row 14: the leaving builder did not cover 8 items in the seconds after its key had left the roster, before the script had noted that. The judge seems wrong there, [as it was for fates](bug-801-one-item-fails-a-call-for-fates.md), and was not changed.

**Cost.** A relay in a cut accepts short lives again, as it must, and a cut can outlast them. In those runs 164 items expired where 150 had.
With builders on lines of 3 and 4 Mbit/s, each of 20 simulated runs had as many expiries as before.

**What is left.** Those 32 are from one cut, which healed just as the 7 ticks after its old news ended. The first vouchers then pass for the fresh news.
By reading, a block that is sealed between a segment's leaving and the cut, or a late voucher from the relay's own side, can mislead it too. No run showed either.

**Tried, and not kept.** Never counting such a block. On thin lines blocks are old when they come, so a true lag showed later: 52 items expired in those 20 runs, where 39 had.
Ending a lag when a later segment is vouched for in time was not built.

**Tests.** `TestOldNewsInACutIsNoLag` and `scenarios/regressions/old-news-in-a-cut.toml` failed before. `TestACutThatHealsSoonAfterOldNewsIsNoLag` is expected to fail.
