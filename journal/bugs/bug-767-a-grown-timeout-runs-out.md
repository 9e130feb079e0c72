# Bug 767: after a long halt, a grown timeout still runs out (open)

**Found by** an independent test of the fix of [bug 630](bug-630-a-halt-outlasts-its-cause.md), whose page admits it. It had no mark, and no line among the known issues.

**How it shows.** A block is owed within 20 ticks and a few intervals, once under a third of the builders are away. After a halt in which rounds went on failing, it can take longer.
On real processes on busy cores, after builders had come and gone four times, it took 20 s with four builders and 24.5 s with seven. In virtual time it takes 12 to 14 s after a halt of seven minutes, where 10.4 s are allowed.

**Cause.** Timeouts begin anew when a builder returns, but the one that is under way has been set already. It grows with the square root of the halt's length.
And a second return begins nothing anew until twice as many rounds have passed.

**Left to try.** Set that timeout again. CometBFT's ticker ignores a second timeout for one step, so this needs a ticker of our own. Nothing was built.

**Test.** `TestABlockComesWithinTwentyTicksOfTheEndOfALongHalt` is expected to fail, by at most twice the bound.
