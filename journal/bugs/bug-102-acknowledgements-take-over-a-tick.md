# Bug 102: acknowledgements took over a tick (fixed)

**Fixed by** [two acknowledgements](../two-acknowledgements.md). The bound of one tick is that of `logged`, which is the relay's own sync. `replicated` is given four ticks however long they are, so a long tick leaves nothing unconfirmed.
The default answer is slower than the one described here. `TestLoggedComesWithinATickAndReplicatedWithinThree` and `TestReplicatedIsGivenFourTicksIfTheyAreLong` replace the expected failures. The rest of this page is as it stood before.

**Found by** whoever fixed bug 25, as its cost.

This is what the fix of [bug 25](bug-25-one-disk.md) costs.

**How it shows.** The bound on send to acknowledgement is one tick at p99. In the simulator `shards-local` took 696 ms, of which 10 were the relay's own sync, and `overload` 592.
`TestAcknowledgementsComeWithinATick` shows it.

**Cause.** Another node can sync an item only under a proof. That waits for the relay's tick, which alone is up to a whole one, and then for a fold and a round trip.
A proof between ticks would break promise 4, and so would the item's own.

**Availability.** A relay that has only one other node in reach answers `unconfirmed`, where it used to answer success. So does one whose tick outlasts the request:
2,098 first answers of 11,111 items in `an-overload-with-a-long-tick`, and two thirds with a tick of 3 s. Those items are carried, and the same bytes succeed when they are sent again, as the wallet does. The lab's clients don't.
`TestAtALongTickTheFirstAnswerIsSuccess` shows it. It was 4,156 while a relay looked at its waiting clients only four times a tick, and so gave up early.

**Why no fix is possible with one fold a tick.** The requirements have each node make one proof a tick for its peers, and send no item's own. A node that has an item without a proof can't carry it, so its receipt would be empty.
So no receipt can come before the relay's next proof, which is up to a tick away, and then a fold, a round trip and a sync. Clients don't know a relay's phase. So a hundredth of them wait over 0.99 tick and those three, which is over a tick unless they take under 5 ms.
Likewise, with a tick of T and an answer due in 2 s, at least 1 − (2 s − those three) / T of first submissions can't have success. Keeping either bound means answering before any other disk has the item, which is bug 25.

**The audit** keeps the bound, and prints its miss as `MISSED`. A run still fails if the relay's own sync takes over a tick at p99, or the acknowledgement over two (three with faults or hostile members).
It also prints the `unconfirmed` that it does not count as refusals. Where relays had keepers, it fails if there are more than the tick explains, with faults or an overload, or without: with the rated prover, about half at a tick of 2 s, and two thirds at 3 s. A slower prover explains more, up to nearly all.
The scenarios have 18% and about 50% there. The published prover has 68% at 2 s, of which its fold takes 0.9, and 86% at 3 s.
`tidewater search --family traitors --seed 17 --count 1` still fails, with acknowledgements at 1,575 ms. It delays every relay's messages by 2 s for a second of a short run, and no receipt can cross a link meanwhile. The audit has no excuse for that.

**Attacked.** Someone who did not write it found the arithmetic right, and its premise no promise: promise 4 bounds the proofs on each link, and not a node's folds. That reader also found that the audit passed any number of `unconfirmed`
in an overload at a long tick, in silence, while counting them towards the 90%. `TestAnOverloadAtALongTickExplainsNoMoreUnconfirmedItems` failed before.

**Left to try.** Several folds a tick, each with a segment of its own and sent on other links, would shrink the wait in proportion, and keep promise 4. That departs from the required one proof a tick for each node, and costs prover time, which is what a network with a long tick lacks. It is not built.
