# Bug 73: at full size, builders fall behind under attack (open)

**How it shows.** At full size on real machines, builders run short of cores under attack and fall behind: 121,155 pairs were late, the worst at 26 ticks. One machine can't hold that run. `scenarios/open/builders-fall-behind-under-attack.toml` shows the same symptom by giving the builders too few cores, so it may not have the whole cause. In the simulator, `sharded-hostile-builders` with the built-in costs had 623,606 pairs late and 76,927 never covered after the corrections, though no honest item expired. The old code was not run that way, so this may be a regression.

**Cause.** On real machines a builder's loop waits for a core or the collector: see [real-machines.md](real-machines.md).

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** the cures listed there. The full run has not been repeated.
