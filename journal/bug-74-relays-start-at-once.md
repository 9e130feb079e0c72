# Bug 74: items are late when a third of the relays start at once (open)

**How it shows.** When a third of 4,000 relays start at once on the others' machines, a few items are up to 0.6 tick late. No test shows it: it needs real processes that compete for cores as they start, and it did not appear with 140 relays on one machine, nor in the simulator, even with the cores cut to just what the network needs.

**Cause.** Relays that start take the cores of those that run on the same machine.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** a cheaper start.
