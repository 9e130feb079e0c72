# Full size, after the tails were cut

## The questions

[The trace](where-the-time-goes.md) found two tails: relays' folds that wait for a core, and a block's cost at the builders. Each has had its cure on one machine, or on eleven.
Neither has 40 builders, blocks of 200,000 items, or enough machines for some to be badly robbed. So these go to 160 machines of 8 cores, as they come:

1. Does `sharded-10s.toml` keep the five promises with nothing apart, and a p99 of 2 ticks? If not, which hop is left?
2. With 1 s blocks, how long is each stage of the time to `final`, and does any item miss its two blocks? What do dead relays and builders add?
3. What does the code from before the cures give on the same machines?
4. What does the quiet mesh give at this size, and what does one mesh with eight peers give (`quarter.toml`, on 80 machines)?
