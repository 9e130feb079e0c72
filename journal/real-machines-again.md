# Do the builders' copies and the budget for repair hold on real machines?

**The question, written before any machine was started.** [dc2b026 collapsed](collapse.md) on real machines after passing in the simulator, and 32 cores hold only 140 relays.
With the second copy at the builders, post-quantum vouchers and one budget for repair:

1. Does a builder with 100 real feeds, which now syncs and vouches for all that it covers, stay within two cores, and does every pair keep six ticks?
2. How long does `replicated` take with real syncs and real stolen time, and how many answers end `unconfirmed`?
3. Does a launch of a thousand relays end, now that it waits for every one of them?

`sharded-quarter` has as many feeds at each builder as the target, so 32 machines of 8 cores are the fewest that can tell. Only full size has 39 exports into each builder, so that comes after, if the quarter holds.
Each set of machines is taken as it comes, with default settings, and plays a control.
