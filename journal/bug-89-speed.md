# Bug 89: two bounds of speed are missed (open)

**How it shows.** No published prover keeps six ticks of 500 ms (`scenarios/open/a-published-prover-at-half-a-second.toml`), and a sharded relay meets its 0.13 core only on tuned machines. The second is a measurement of 4,000 real processes, which no test on one machine can make.

**Cause.** Published provers are slower than a tick of 500 ms needs, and a sharded relay has no slack in its 0.13 core.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** nothing here: these are matters of speed.
