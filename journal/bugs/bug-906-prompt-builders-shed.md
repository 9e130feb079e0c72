# Bug 906: prompt builders shed work while the others are delayed (open in part)

**Found by** `tidewater search --family traitors --seed 74`. All figures are simulated.

**How it shows.** Half of the relays and builders send with a delay of 2 s. One item of a prompt relay reaches a prompt builder after 6.02 ticks. The seed fails without its hostile nodes too. Its `unconfirmed` answers are [bug 240](bug-240-too-many-unconfirmed.md).

**Cause.** A builder takes late Beats on most of its links for a queue of its own (`relief.backlogged`). So the prompt builders shed, and stop exporting.
The relay's builder covered the segment at 13.05 s, and first named it in a Have at 14.40 s. The late builder's Want came at 15.04 s, and was answered at the next tick.

**Fix.** A queue of a builder's own holds up all of its links. So late Beats don't make it shed while those of a third of the builders are prompt, of which one is honest (`relief.hearsPromptly`).
The scenarios of [thin lines](bug-82-shortages.md) keep their verdicts.

**Cost.** None was seen.

**Test.** `scenarios/regressions/half-of-the-builders-are-delayed.toml` had 6 late pairs of 13,364, and has none. Its `unconfirmed` answers fell from 4.1% to 1.1%.

**Still open.** With three quarters of the builders delayed, too few are prompt for the fix to act, and 17 seeds of 24 have late pairs: `scenarios/open/most-builders-are-delayed.toml`.
To go by fewer prompt builders would let hostile ones keep a builder from shedding. That was not tried.
