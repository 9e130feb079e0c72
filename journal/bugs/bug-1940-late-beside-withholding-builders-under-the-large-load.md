# Bug 1940: late beside withholding builders, under the large load (no longer seen)

**Found by** [the trial of stripes](../stripes.md).

**How it showed.** Simulated: the first 14 s of `large.toml` with 1,000 relays, builders' lines held to 1 Gbit/s, and 12 builders that withhold from 5 s.

| | late pairs | worst, in ticks | `unconfirmed` |
| --- | --- | --- | --- |
| as stripes landed | 1,171 | 6.29 | 2.4% |
| at 0510e68c, without stripes | 15,346 | 6.97 | 17% |
| at 0510e68c, with them | 0 | 5.45 | 2.2% |
| seed 34, with the fixes of bugs 1941 and 1942 | 0 | 5.58 | 0.7% |

**Cause.** Not stripes: without them it is worse. It went with the changes to exports that came next, such as [a second way](../a-second-way.md), and we did not find out with which. Half a tick on two seeds is little slack.

**Left.** Those runs still miss the bounds on `unconfirmed` ([bug 240](bug-240-too-many-unconfirmed.md)) or on `logged` ([bug 646](bug-646-logged-takes-over-a-tick.md)).
A patch's bearers are its few recipients, and up to 28% of the rebuilt exports needed a pull. To deal to all builders would need no new message.

**Test.** None: the run takes minutes, and the simulator's lines had to be patched.
