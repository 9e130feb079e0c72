# Bug 840: a new relay is not ready until its seat is witnessed (open)

**Found by** the random family `sequels`, in the simulator: 8 of its first 60 seeds.

**How it shows.** Half of the relays are down or cut off. Meanwhile a relay joins, or a seat goes to a new key. The new relay starts when the change is in force, and has live peers.
Promise 3 gives it 10 s to be ready. It took 11 to 27 s, and in seed 2 was ready a second after the others were back. Nothing was lost.

**Cause.** A reorg could undo the seat, so the relay takes no item until the change is witnessed. That is the fix of [bug 601](bug-601-accepted-at-an-undone-seat.md). Nothing is witnessed while 45% of the relays are away, which is [bug 100](bug-100-most-relays-away.md).
A new relay also needs a quorum of the builders to tell it what is witnessed, so it waits [while those are away](../fifth-search.md#the-others) too.

**Why it stays.** A relay that was ready sooner could confirm items that no batch may include. That was tried: with the rule taken out, the simulated scenario met its 10 s, and `TestARelayTakesNoItemBeforeItsSeatIsWitnessed` showed items answered `logged` and `replicated` on a seat that could be undone.
The relay can't tell this run from bug 601's until the others are back. To report ready and refuse every item would only turn the late start into refusals, and draw a balancer's clients to it.

**Test.** `scenarios/open/a-new-relay-waits-for-witnesses.toml`.
