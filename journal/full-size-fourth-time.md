# Full size on real machines, a fourth time

## The questions

1. Does `sharded` meet the `fast` column on 160 machines as they come? The control is 049a39c, the commit before aligning.
2. Do `sharded-faults`, `sharded-hostile-builders` and `sharded-hostile` keep the five promises there? [Last time](full-size-third-time.md) each broke promise 3.
3. On 128 shared machines, over its whole minute, does `sharded` leave no pair uncovered, with no more late pairs or refusals than ca3703d? [Runs of 22 s](starved-machines.md) did not.

The simulator and a quarter have both passed what the full size failed, so only that answers. The plan is seven runs on one set of machines, each with 45 s between the nodes' start and the load. Every one will be published.
