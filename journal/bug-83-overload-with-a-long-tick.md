# Bug 83: an overload with a long tick (open in part)

**How it showed.** With a tick of 1.5 s or more, an overload was accepted at as little as 65% of the rating, where 90% is promised.

**Cause.** The budget repays what an overload's onset took beyond the target. It remembered 20 ticks, and as much debt as 20 ticks can repay and stay over 90%. Promise 5's window is 10 s, which at a tick of 2 s is five.

**Fix.** The rows that are remembered, the debt and the shortfall are those of 10 s. Nothing changes at 500 ms.

**Test.** `scenarios/regressions/an-overload-with-a-long-tick.toml`. Of 27 simulated overloads, at ticks of 1.5, 2 and 3 s, in three shapes and at three loads, 21 were under 90%, and none is now.

**Cost, and what is left.** Two of those at 3 s now have 126 and 134% in their first window, which repaying too much had hidden. News of an overload takes two ticks, and its first 5 s are then over.
A later window may not fall under 90% to make up for that. `scenarios/open/an-overload-outruns-a-long-tick.toml` shows it. **Left to try:** with a long tick, a calm's spare that builders lend, in place of one that each relay holds.

**Attacked** by someone who did not write it, with 16 overloads at ticks of 1 to 3 s. Twelve were under 90% before the fix. Two of those twelve are now over 125% in one window, and the other 14 pass. So no overload fails that passed before, and the fix stays.
