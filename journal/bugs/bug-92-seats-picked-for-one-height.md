# Bug 92: seats can be picked to be in a row at one height (open)

**Found by** developers, while they mended the first 89.

**How it shows.** The order of proposers is public, so whoever can pick which third of the builders to corrupt or stop can pick those that are in a row at one height. The chain then stands for all of their turns, that one time, and items can expire (`scenarios/open/seats-picked-for-one-height.toml`).

**Cause.** The order of turns follows from the height and the seats alone, so anybody can work it out ahead: see [bug 22](bug-22-turns-in-a-row.md).

**Fix.** None was built, so there is no cost to record. Nothing that heads have now can seed the order. A proposer can try as many dates, orders and sets as it likes for a hash that suits it, and
so make rows at every height; and commits differ from builder to builder.

**Left to try:** each builder commits to a hash chain in the roster, and opens one link in each block that it proposes. The order is drawn from those, so a proposer's only choice is to lose its turn. That changes genesis, the roster and the head.
It would not help against somebody who can stop builders within a block, once the order is known.

**Attacked,** by reading. Someone who did not write this found no way round it: with any order that is known ahead, whoever picks the faulty seats can fail as many rounds as there are of them.
