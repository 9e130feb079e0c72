# One second on real machines

## The question

Does the aligned schedule meet the `fast` column at full size on 160 machines as they come, beside the commit before it? And do the three scenarios with faults and attacks keep the five promises?

A quarter of the network has run (`docs/results/sharded-quarter-fast-*.json`), but it has 9 exports into a builder where the target has 39. Only the full size answers.
