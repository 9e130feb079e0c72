# Bug 83: an overload with a long tick (open in part)

**Found by** the review at 2efa78f.

**How it showed.** With a tick of 1.5 s or more, an overload was accepted at as little as 65% of the rating, where 90% is promised.

**Cause.** The budget repays what an overload's onset took beyond the target. It remembered 20 ticks, and as much debt as 20 ticks can repay and stay over 90%. Promise 5's window is 10 s, which at a tick of 2 s is five.

**Fix.** The rows that are remembered, the debt and the shortfall are those of 10 s. Nothing changes at 500 ms.

**Test.** `scenarios/regressions/an-overload-with-a-long-tick.toml`. Of 27 simulated overloads, at ticks of 1.5, 2 and 3 s, in three shapes and at three loads, 21 were under 90%, and none is now.

**Cost, and what is left.** Two of those at 3 s now have 126 and 134% in their first window, which repaying too much had hidden. News of an overload takes two ticks, and its first 5 s are then over.
A later window may not fall under 90% to make up for that. `scenarios/open/an-overload-outruns-a-long-tick.toml` shows it.

**Attacked** by someone who did not write it, with 16 overloads at ticks of 1 to 3 s. Twelve were under 90% before the fix. Two of those twelve are now over 125% in one window, and the other 14 pass. So no overload fails that passed before, and the fix stays.

**Tried, and failed: a small spare that builders lend.** We ran the open scenario, and beside it one at the same tick in which 90% of the rating moves to a quarter of the relays. That refuses nothing today.

| a calm's spare, in seconds of the rating: relays', builders' | the overload's first window | refused when the load moves |
| --- | --- | --- |
| as it is | 139% | 0 |
| 1.5, as it is | 127% | 0 |
| 1, 3 | within 125% | 6.7% |
| 1, 1 | 163% | 10.8% |

Until the rows come, a builder sees the same asks for load that has moved as for load that has risen. A spare that is small enough for the one refuses the other, within the rating, which is the worse bug. None of it was kept.

Someone who did not write that argument read it, and found no way round it while news comes once a tick. They ran only the two scenarios, which are as they were.

**Left to try.** News of demand that travels by the second and not by the tick, so that builders see where load has left.
