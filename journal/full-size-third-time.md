# Full size on real machines, a third time

## The questions

1. With [a shorter critical path](short-critical-path.md), does `sharded` meet the waits of the `fast` column on 160 machines as they come? The control is 049a39c, the commit before aligning.
2. Do `sharded-hostile`, `sharded-faults` and `sharded-hostile-builders` keep the five promises there? [Last time](one-second-on-real-machines.md) each broke promise 3.
3. On 128 machines, which builders share with relays, does `sharded` leave no pair uncovered, with no more late pairs or refusals than ca3703d beside it?

A quarter of the network has run, but it has 9 exports into a builder where the target has 39, and it flattered us before. The simulator has passed runs that real machines failed. Only the full size answers.

The plan is eight runs on one set of machines, in this order, and every one will be published. On 160, with `--target fast`: `sharded`, its control, hostile relays, faults, hostile builders.
On the first 128, with the default target: `sharded`, ca3703d, `sharded`.
