# Bug 74: items are late when a third of the relays start at once (open)

**Found by** the review at 2efa78f.

**How it shows.** When a third of 4,000 relays start at once on the others' machines, a few items are up to 0.6 tick late. It did not appear with 140 relays on one machine, nor in the simulator, where a start costs no CPU time.
The full run has not been repeated.

**Cause.** Relays that start take the cores of those that run on the same machine. With a genesis of 4,000, a relay has used about 105 ms before it hears a peer. Over a quarter of that is its libraries' initialization, and no one part of the rest stands out.

**Test.** `TestRelaysThatStartGiveWayToOneThatRuns`, expected to fail, starts eight real relays on one core beside 45 ms of work, which stands for a running relay's fold. They take about 400 ms of the core before that ends.
They have no peers to catch up with, so it shows only the first part of a start.

**Tried.** [real-machines.md](../real-machines.md#a-third-killed-late-when-they-come-back) says that a start should cost less, or give way. We started ten relays of the full genesis on one core, five times each way:

| | ms that they took before 45 ms of other work ended |
| --- | --- |
| as it is | 250 to 258 |
| with the main thread, which sets the node up, at the lowest priority | 177 to 185 |
| under `nice -n 19` | 25 to 28 |

So the trial failed, and is not kept: most of what they take is spent before the program's own code runs, or on the runtime's other threads. And on a full machine such a thread could miss the 10 s in which a node must return.
The last row is no cure either. A process without privileges can't raise its priority again, so the relay would be the late one for the rest of its life.

An operator who runs many relays on one machine can start them a tick apart.

**Tried, and failed: a pause before the start.** With real processes, each relay slept for 2 s as the first thing in `main`, which is the best that a random pause could do within the test.
In three runs the starts took 151 to 178 ms of the core, where they had taken 411 to 419, and may take 45. The rest is spent before `main`. The pause would come out of every node's 10 s, and is not kept.

**Left to try.** A relay's binary without CometBFT, whose packages are most of the initialization that we saw.

**Since then,** relays that come back to a crowded machine [take turns](../a-gentle-return.md) for all but the first 90 ms of a start. The test is of those, and still fails.
