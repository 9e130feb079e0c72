# Bug 870: a wrong clock became the network's if it started first (fixed)

**Found by** an independent test of the core, on real processes.

**How it showed.** All nodes were down. Two builders of four came back first, 100 s fast, or one builder and one relay. Every other node took their time. Batches were misdated, valid items got 422, and `replicated` items ended as `never`.

**Cause.** Two nodes with one error confirm each other, and are then sure. A starting builder learnt from whoever was sure, and then counted as one more who agreed.

**The first fix** had a builder count wall clocks, and keep its own if most were with it. Wrong clocks that were the most of those up still misled the rest. That rule stays for networks with no chain, and for guesses.

**Invariant.** With a chain, only a quorum of the other builders overrules a builder's clock (`fromAQuorum`). So the first quorum to share a time is made of builders that each read it from a clock of their own, and the fault model makes that time right.

- A quorum now also overrules a clock that other wrong clocks had confirmed first, unless a quorum has agreed with it. Such a builder used to stay `disputed`.
- A far builder still guesses a time from fewer, so as to [pass on its replicas](bug-772-a-far-node-with-a-wrong-clock-keeps-its-items.md). But no fewer confirm that guess, and the others don't count it as agreement.

**Tried, and not kept.** A builder also took a time that steady clocks had carried from a quorum: those of a third of the builders, of over a tenth of the relays, or its own machine's uptime.
That spared most of the halts below. But a suspended machine's steady clock stands still too, and in virtual time two such builders and their relays still misled a third.

**Cost.** A builder that starts with a wrong clock is as good as down until a quorum of the others is up, or its clock is set. Among three builders or fewer the others are never a quorum. That widens [bug 898](bug-898-wrong-clocks-halt-the-chain.md), whose page shows that no rule avoids both bugs.

**Tests,** in virtual time. `TestAWrongClockDoesNotSpreadForHavingStartedFirst`, `TestNoBuilderTakesATimeThatNoQuorumHasHad` (1, 2, 3, 4 and 7 builders, fast and slow, and then mended), `TestAGuessMakesNoQuorumOnceItsBuilderComesNear` and `TestAQuorumOverrulesAClockThatWasConfirmedFirst` each failed before.
