# Bug 1130: hostile builders that are first at heights in a row keep an item out until it expires (open)

**Found by** working out the worst that a minority can do with its turns, for [bug 92](bug-92-seats-picked-for-one-height.md).

**How it shows.** Thirteen builders of 40 are picked for having the first turns at heights 3 to 15. Each proposes a valid block on time, without the items of the same relays. No round fails, and no honest block comes for 140 s.
In `scenarios/open/first-turns-in-a-row.toml`, 16 of 190 items expire although they have the longest life, 120 s (simulated, one run). It is no new fault: [bug 22](bug-22-turns-in-a-row.md) saw it, and made such rows rare by chance, but not for whoever picks the seats.

**Cause.** A proposer may leave out what it likes, and the order of first turns is public. So each hostile builder can cost an item a whole interval, which is more than its lost round would.

**Nothing was tried.** No order of turns helps, by the argument on bug 92's page. Two cures are left to try:

- A voter refuses a block that leaves out a segment which it has held for long, and which would fit. The turn then costs a round, within [the budget](../a-budget-for-turns.md). Hostile relays must not be able to have honest blocks refused so.
- A builder that holds such a segment takes the next block to be due at once. Each hostile turn then costs only the time to agree, if enough builders keep the shorter timeout.

**Meanwhile,** a network is safe from this if the interval, times one more than its hostile builders, is well under a life: blocks 4 s apart will do for 40 builders.
