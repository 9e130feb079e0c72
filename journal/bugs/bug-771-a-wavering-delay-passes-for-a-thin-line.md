# Bug 771: a relay took a long delay for a thin line, and refused items

**Found by** an independent test of the fix of [bug 750](bug-750-a-thin-uplink-delivers-nothing.md), which caused it. On real processes.

**How it showed.** A relay's wide lines began to take 2 s. About 10 s later it answered `relay_busy`, to 24% to 39% of its items in three runs. Before that fix it refused none.

**Cause.** A wait that grew by 10 ms between two beats counted as a jam. A real line's delay wavers by more, and so does a busy machine's.

**Fix.** The wait must grow by more than a line that carries its load can make a beat wait: 0.3 ticks.

**Test.** `TestADelayThatWaversIsNoThinLine`. The three real runs now refuse nothing.

**Cost.** None found. On 18 simulated lines of 1 to 18 Mbit/s, the same numbers are accepted, and none expires. One real run at 1 Mbit/s lost none. A delay that wavers by more is [bug 774](bug-774-repeated-stalls-pass-for-a-thin-line.md).
