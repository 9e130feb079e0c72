# Bug 900: short lives held up a backlog, and expired for it (fixed)

**Found by** an independent test of the fix for [short lives amid a backlog](bug-15-a-backlog-is-no-flood.md#short-lives-amid-a-backlog), which caused it.

**How it showed.** Two relays take 300 items a second that live 90 s, and 16 that live 10 s. They are cut off for 30 s, on wide lines. In the simulator 333 items expire before any block could have them.

| on real processes, one run each | 2a9c06a | with that fix | with one export |
| --- | --- | --- | --- |
| one builder: expired | 336 | 407 | 338 |
| one builder: late pairs | 0 | 6,292 | 0 |
| four builders, seed 1: late pairs | 0 | 19,077 | 0 |
| four builders, seed 2: late pairs | not run | 0 | 0 |

**Cause.** An export takes the place of its tick's proof. With a few short lives in every segment, one more segment came near an expiry in each tick, so the whole set had no proof for six ticks.
The builder could cover nothing else. It also said that it was catching up, and refused to propose twice. So the very items that had gone first expired.

**Fix.** A link has one such export, which may be as large as a builder's. If what can't wait doesn't fit in it, nothing overtakes.

**Tests.** `short-lives-hold-up-no-backlog.toml` and `short-lives-hold-up-no-block.toml`, in `scenarios/regressions`. In the second, 38 items expired and now none does. Nor does any in `short-lives-amid-a-backlog.toml`, with seeds 1 to 3.

**Cost.** Overtaking still holds up the whole set's proof for one tick, and a builder whose turn falls in that tick may refuse it. Short lives that fill more than one export wait in the backlog, as they did at 2a9c06a.
With seed 1, `short-lives-amid-a-backlog.toml` now has 7 stories of 63,381 that are [told as replicated late](bug-241-old-items-are-told-as-replicated-late.md), where it had none. So it has a new mark for that bug, of 0.02%. Seed 2 had 196 at 2a9c06a and 721 before this fix, and has 194.

**Tried, and not kept** (simulated):

| trial | result |
| --- | --- |
| Overtake only where an export is owed anyway. | 49 expired amid the backlog. |
| One export of an answer's size, for what expires six ticks later too. | 9 expired there. |
| Overtake in a link's first two offers. | With one builder and 700 items a second, 30 more expired than at 2a9c06a. |
