# Bug 92: seats can be picked to be in a row at one height (open)

**How it shows.** The order of proposers is public, so whoever can pick which third of the builders to corrupt or stop can pick those that are in a row at one height. The chain then stands for all of their turns, that one time, and items can expire (`scenarios/open/seats-picked-for-one-height.toml`).

**Cause.** The order of turns follows from the height and the seats alone, so anybody can work it out ahead: see [bug 22](bug-22-turns-in-a-row.md).

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** an order drawn from something that nobody knows ahead, and no builder can grind.
