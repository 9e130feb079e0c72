# Bug 962: a cut passes for a lag, and short lives are refused (open)

**Found by** an independent test of the fix of bug 960, on real processes.

**How it shows.** Two relays and a builder are cut off for 10 s. From 7 s into the cut until 10 s after it, a relay answers `relay_busy` to every item with under 14 s to live. Nothing is lost.
`conformance/run exit-queue-in-churn` failed its one run with 8 such refusals in 1,444 requests. It has no mark for them.

**Cause,** by reading. Any new height or late voucher counts as a sign that the builders are in reach, even old news from a builder on the relay's own side. And a lag is remembered for 20 ticks, however prompt the vouchers then are.

**Why 960's fix stays.** It ends a loss, and this is a refusal.

**Left to try.** Count only a block that is dated after the segment left, and end a lag when a later segment is vouched for in time. Nothing was built.

**Test.** `TestOldNewsInACutIsNoLag` is expected to fail.
