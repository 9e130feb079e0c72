# Bug 92: seats can be picked to be in a row at one height

**Found by** developers, while they mended the first 89.

**How it shows.** The order of proposers is public, so whoever can pick which third of the builders to corrupt or stop can pick those that are in a row at one height. The chain then stands for all of their turns, that one time, and items can expire (`scenarios/regressions/seats-picked-for-one-height.toml`).

**Cause.** The order of turns follows from the height and the seats alone, so anybody can work it out ahead: see [bug 22](bug-22-turns-in-a-row.md).

**Fix.** [A budget for a minority's turns](../a-budget-for-turns.md) keeps the halt within a default life, with up to 45 builders at blocks 10 s apart. `tidewater genesis` refuses more seats than [the budget for a streak](../a-streak-of-turns.md) allows. The rest of this page is what came before.

**In an older network** with more builders, or longer intervals, the halt can still outlast every item: 198 s with 100 builders. No timeouts can mend that, but such a network need not accept what it may lose.
Every relay now compares the seated builders with `chain.MostBuilders`, and while there are more it is not ready, and says to remove some. The chain goes on, so the removal can become final. That also covers a program that writes its own genesis.
The cost is that such a network takes no item until it has. `TestRelaysTakeNoItemUntilTooManyBuildersAreFewEnough` fails without this.

**The order is not the cure.** Nothing that heads have now can seed the order. A proposer can try as many dates, orders and sets as it likes for a hash that suits it, and
so make rows at every height; and commits differ from builder to builder.

**Tried,** in the simulator's model of consensus, with one run of each case. Neither trial was built in the real engine.

1. **Turns from a hash chain.** Each builder has a secret hash chain, and opens one link in each block of its own. A height's order is drawn from all the links that were opened before it.
2. **No growth in the first third of a height's rounds.** All of those may be hostile, so their failure need not show a slow network.

| case | items | expired today | with 1 | with 2 |
| --- | --- | --- | --- | --- |
| The scenario as it is | 503 | 149 | 0 | 0 |
| The same, with the seats picked from the order that trial 1 had drawn before they turn hostile | 503 | | **149** | |
| 13 picked builders of 40, blocks 10 s apart, lives of 30 to 110 s | 289 | 113 | | 1, and the chain still stands for over 30 s |
| The scenario with no hostile node, and half of the builders delayed by 1.2 s | 503 | 1 | | **70** |

Trial 1 passes the scenario only because its list of seats was picked for another order. Height 3's order is known once block 2 is decided, and the scenario's builders turn hostile after that.
So it would change genesis, the roster and the head, and leave this very case as it is. It would only stop somebody who must pick the seats over a block ahead.

Trial 2 mends most of the attack, but on a slow network every height then loses a third's rounds before any timeout grows. It trades a loss under attack for a loss under an ordinary fault.

**Why no way of drawing the order ends it.** This is an argument.

1. A round has one proposer, and voters can't tell a silent proposer from a slow one before the round's timeout. So k faulty proposers in a row cost k timeouts.
2. If voters know a round's proposer before that builder proposes, so does a hostile voter. The fault model lets any builder fail at any time, so each proposer can fail just before its turn, until a third have.
3. Suppose that nobody knows the order ahead. The faulty builders then come in a row by chance. With 13 of 40, the first five turns are theirs at one height in 511, and the first seven at one in 10,865.
   With blocks 10 s apart that is every 85 minutes, and every 30 hours. Five lost turns already pass the audit's bound.

**Left to try.** Only what makes a lost turn cheap, or has several builders propose at once, which CometBFT can't do. Trial 2 might be kept if voters measured the network's delay apart from any proposer, and let that alone lengthen the early rounds.
They can't so measure a proposer that is short of cores.

**Attacked,** by reading. Someone who did not write the cause above found no way round it: with any order that is known ahead, whoever picks the faulty seats can fail as many rounds as there are of them.

**Attacked again,** on paper, by an independent test. Steps 1 and 2 hold, and step 3's two figures are right. So no way of drawing the order ends the bug, but that does not show that no fix is possible.

- Step 3 assumes a draw with no memory. If a builder that has lost a turn went last for a while, builders that are merely down would be in a row only once. Hostile ones could still behave until they are in a row.
- Step 1 assumes that voters wait for a named builder. Where each builder draws a secret lot, and voters take the best that arrives, a silent builder costs nothing. CometBFT can't do that, so the limit is the engine's.

**A third trial** took up what was left to try, in the simulator's model. The first third of the rounds grew only if a trip to a quorum took over a quarter of the timeout. The model knew that time exactly, as no real voter would.

| case, of 503 items, one run each | expired today | with trial 3 |
| --- | --- | --- |
| The scenario as it is | 149 | 0 |
| No hostile node, and half of the builders delayed by 1.2 s | 0 | 0 |
| The scenario, with one honest builder delayed by 400 ms | 149 | **149** |
| The scenario, with lives of 8 to 14 s | 302 | **47** |

Hostile builders withhold their votes, so the slowest honest builder sets the measure. And k turns still cost k first timeouts. So it would narrow the bug, and not end it.
It is not built in the real engine, where its cost to proposers that are short of cores has yet to be measured.

## What would close it in an older network

No timeouts can. With 100 builders and blocks of 10 s, 33 turns have about 93 s, or 2.8 s each with their votes, and an honest proposer needs a first timeout of 3 s before any vote. Shorter rounds would fail honest proposers too.
It takes one of two changes to the protocol:

- **A proposal that carries a secret lot,** so that several builders propose in one round and voters take the best that arrives. A silent builder then costs nothing. CometBFT can't do that.
- **An amendment that shortens `block_interval_ms`,** which is now fixed in genesis. That saves only networks with [as many builders as a short interval allows](../../docs/guarantees.md#the-longest-halt).

An operator needs neither. The budget goes by the builders that vote at a height, so a network is safe once it has removed those that are too many.
