# Admission

**Problem.** A relay never evicts, so 4,000 of them must together accept no more than the network can carry, without asking each
other. They must refuse under 0.1% at the rating, though the busiest honest relay runs at 30 times the equal share; hold an overload between
90% and 125%; and stop refusing within six ticks of its end. What a relay knows of the others is three to five ticks old.

## Options

| | at the rating, Zipf 0.5 | in overload | when it ends |
| --- | --- | --- | --- |
| a fixed equal share | refuses a quarter, by arithmetic | exact | at once |
| a max-min level from what others *accepted*, growing step by step (the starting design) | fine | a relay at the level can't be told from one that wants no more, so idle room is claimed by all at once | the busiest must climb from 1 to 30 shares, by steps, on stale news |
| **a max-min level from what others were *asked* for** | fine | everyone computes the same level | the demand falls, and the level lifts in one step |

Only the last was built; the second was dropped on the reasoning above. It costs two bytes in each segment. A liar gains nothing by
them that it couldn't by flooding: any demand counts only up to the level.

What is left of "step by step" is that a relay may not run ahead of 1.5 times the demand that others have had time to hear, plus a share.
That has a price. From a cold start at rated load, the busy relays refuse about 10,200 items in the first 4 s, of 80,000, and none afterwards
(the same on [real processes](results/rated-2.json) and [simulated](results/simulated-rated-1.json)). A hot spot that moves pays it again.

Most of the rest of the package is there because a run found a case in which old news misleads: late rows look like a lull, a restart like an idle
network, a tenfold jump like nothing at all for two ticks. Each is in [bugs.md](bugs.md), with its numbers.

## Small ratings

At 10 items/s, three rows hold 15 items, give or take 4. Any run of arrivals that an overload can produce, a load at just the rating can
produce too. So no gate keeps both halves of promise 5 for certain: it can only choose how often it errs each way. We measured that on gates alone,
with news a tick late: 1 to 26 relays, even or skewed, overloads of 1.4, 2, 3 and 10 times, and 840 to 2,640 runs a rating, a third of them long enough for the 125%.

| runs, in %, with a late refusal / over 125% | 10 items/s | 20 | 40 | 100 | 200 |
| --- | --- | --- | --- | --- | --- |
| a wide limit until too much is *carried* (before) | 3.9 / 63 | 2.2 / 37 | 0.8 / 13 | 1.4 / 0.6 | 0.1 / 0 |
| a wide limit always | 0.1 / 73 | 0 / 59 | 0 / 35 | 0 / 23 | 0 / 6 |
| **a wide limit until a mild excess of *demand* has lasted, and a budget that makes up for what was carried** | 0.6 / 61 | 0.4 / 34 | 0.2 / 12 | 0.6 / 0 | 0.1 / 0 |

The second would have done best in the random search, which draws no long overloads at these ratings, by breaking the other half of the promise more often.
(It was measured before the rule on troughs.) We took the one that is no worse anywhere. **Under about 100 items/s, the 125% is often missed.**

## Floods

A hostile relay skips its gate, and its items are valid. In `rated-hostile.toml`, 57 of them send 9.3 MB/s to every relay, where
there is room for about 3.5.

| | how a flooder is known | what is carried | result |
| --- | --- | --- | --- |
| first | over twice the fair level for five ticks | whatever comes first, up to a budget a row | real processes, 4,000 relays: collapse ([report](results/rated-hostile-1.json)) |
| **now** | that, or one segment far above its own past demand | an equal ration each, drawn by name | simulated, 4,000 relays: p99 3.41 ticks, 11.9 MB/s in at worst, 0.5% refused; one pair of 47.3 million 19 ms late ([report](results/simulated-rated-hostile-1.json)). Not run again on real machines |

The first design needed the level, which needs complete rows, and then five ticks more: for about 5 s the flood passed whole, and the mean
relay took 13.9 MB/s. The machines, 70% busy before, went to 93%. Folds ran over their ticks, pulls were late, late peers were replaced, and every
replacement cost a handshake and a whole set's offer: 534,000 links were hung up in a minute, and waits never came down again. Relays also each
shed different segments, so a builder got them all from one feed or another.

The lab was partly to blame. We found later, in the simulator, that hostile relays were answering each other's barrages of pulls in full, which on
real machines took cores from their honest neighbours. How much, we don't know.

Three things changed. A flooder is known by its first leap. All relays shed the same segments. And a node that still gets news replaces
poor links one at a time, and offers nothing on a link until the other end has kept it.

## Wrong guesses

- *Flood control is a safety valve, and needn't be quick.* Seconds of it were enough to tip busy machines into a state that they never left.
- *Replacing a slow peer is always harmless.* When everyone is slow it is the load.
- *A flooder's last segment says how big its next is.* Only while it is also true that small ones clear it and large ones mark it again at once.
  In the first design one small segment hid the next large ones; a unit test found that by accident.
- *A restarted relay can start from nothing.* The busiest refused hundreds of items climbing back. It now resumes from its last segments.
