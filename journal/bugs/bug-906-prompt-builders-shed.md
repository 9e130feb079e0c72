# Bug 906: prompt builders shed work while the others are delayed (open)

**Found by** `tidewater search --family traitors --seed 74`. All figures are simulated.

**How it shows.** Half of the relays and builders send with a delay of 2 s. One item of a prompt relay reaches a prompt builder after 6.02 ticks. The seed fails without its hostile nodes too. Its `unconfirmed` answers are [bug 240](bug-240-too-many-unconfirmed.md).

**Cause.** A builder takes late Beats on most of its links for a queue of its own (`relief.backlogged`). So the prompt builders shed, and stop exporting.
The relay's builder covered the segment at 13.05 s, and first named it in a Have at 14.40 s. The late builder's Want came at 15.04 s, and was answered at the next tick.

**Test.** `scenarios/open/half-of-the-builders-are-delayed.toml` has only the delay. Three of its first 80 seeds fail. The file has the worst: 6 pairs of 13,364 are late, at up to 6.3 ticks.

**No fix was built.** A builder could shed only if no link is prompt, since a full line of its own should hold up all of them. That would have to be tried against the thin lines of [bug 82](bug-82-shortages.md).
