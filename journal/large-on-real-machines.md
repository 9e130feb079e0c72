# 100,000 items a second on real machines

## The questions

The simulator has no votes, and prices disks and lines by guesses. One machine of 32 cores can't pay for the `rated` prover at this load.

1. Does a gateway of 8 cores take 900 single items a second beside its bundles, through a real disk and line? A quarter of `large.toml` on 40 machines has such gateways.
2. Does a builder of 8 cores keep six ticks at 100,000 items a second, while it votes on and deals blocks of a million items? The same 40 machines can show it, if nearly all items come in bundles.
3. Does `gateway.toml` pass on a quiet machine of 32 cores, and what does a gateway do when it is offered more than it can take?
4. Do the five promises hold with 40 builders at the full rate?
