# Bug 2233: short lives are accepted before a wait shows (open)

**Found by** trying the fix for [bug 2121](bug-2121-replicated-behind-full-blocks.md) on harder cases. It is what is left of that bug.

**How it shows.** On real processes, with syncs of 600 ms, blocks came 9 to 17 s apart and items lived 25 s. Of 28,660 accepted items 620 expired, where 37,700 of 74,200 did with no refusals. Each was accepted just before the gaps grew by over half.
On the stage, items with 4 s to live expire when blocks of 1.5 s begin to take half of the load.

**Cause.** A relay sees a wait only after two slow blocks, and allows for blocks that get slower by half. It can't take back what it has accepted.

**Tried.** [Quicker signs](../admission-hears-from-the-chain.md#options) refused items in networks that kept every promise. Going by the longer of the recent gaps cut the expiries, and refuses nearly all such items once gaps pass two thirds of their life.

**Left to try.** Proposers could take first what expires first. That saves short lives among long ones, and not a load that has only short ones.

**Test.** `TestNoShortLifeIsAcceptedBeforeTheWaitShows` is expected to fail.
