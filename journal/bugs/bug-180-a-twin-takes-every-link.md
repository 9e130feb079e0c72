# Bug 180: a twin that accepted nothing could keep the other from its peers

**Found by** a developer, when `TestOfTwoRelaysWithOneKeyOnlyTheOneAtItsAddressAccepts` failed once on overloaded cores.

**How it showed.** For 22 s the relay at the roster's address confirmed no item. Then its peers banned the key, for too many offers.

**Cause.** Each twin dialled again at every tick, and each new link ended the other's. How long each kept it depended on their phases.

**Fix.** A twin that knows that it is displaced, and has nothing to hand on, waits 5 s before each dial.

**Test.** `TestATwinWithNothingToHandOnSeldomTakesTheOthersLinks` fails without it.

**Cost.** It takes over up to 5 s later when the other stops. Twins that both carry items still take each other's links, as in [bug 39](bug-39-two-processes-one-key.md).

**Attacked** by a tester who did not write it. On real processes an empty twin ran beside a loaded relay for 35 s: 192 of 198 submissions were acknowledged, the other 6 were `unconfirmed`, and nobody was banned. When the relay stopped, the twin was ready 4.4 s later, and every acknowledged item was included once (one run).
