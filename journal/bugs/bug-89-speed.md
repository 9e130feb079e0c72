# Bug 89: two bounds of speed are missed (open)

**Found by** the review at 2efa78f.

**How it shows.** No published prover keeps six ticks of 500 ms (`scenarios/open/a-published-prover-at-half-a-second.toml`), and a sharded relay meets its 0.13 core only on tuned machines. The second is a measurement of 4,000 real processes, which no test on one machine can make.

`scenarios/published-prover.toml`, with a tick of 2 s, also misses the wait's p99, and nothing else: 4.04 ticks where 4 are allowed. It had 3.91 at 7ec89dd. The corrections are not the cause: it had 4.04 at 2efa78f, before any of them, and at ff4df61.
Builders now spend 0.53 core on checks, where they spent 0.43; nobody has traced that.
That scenario now passes, with 3.40 ticks, and its mark is gone. A bisection at a quarter of its size finds all of the gain at b3cf8391, which changed how a relay bundles its backlog: 3.55 ticks before, and 2.87 after.

**Cause.** Published provers are slower than a tick of 500 ms needs, and a sharded relay has no slack in its 0.13 core.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** nothing here: these are matters of speed.
