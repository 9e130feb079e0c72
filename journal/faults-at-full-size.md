# Faults and hostile nodes at full size

## The questions

`sharded-faults`, `sharded-hostile` and `sharded-hostile-builders` have each broken six ticks on real machines, before [the tails were cut](full-size-passes.md).
One machine can't hold 40 builders, or 1,300 relays that start at once, and the simulator has blamed the wrong cause before. So these go to 160 machines of 8 cores, as they come:

1. Which promises does each scenario break today, at which hop, and at which machines?
2. After the cures for those, does each keep the five promises with no late pair? Does the healthy run?
3. Beside 12 hostile builders the chain stood for 38 s, with no crash. Forty builders on one machine, with small blocks, don't show that. Why do the rounds fail? That needs 40 builders with a machine each and the whole load, but only 1,000 relays.
