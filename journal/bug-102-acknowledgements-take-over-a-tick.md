# Bug 102: acknowledgements take over a tick (open)

This is what the fix of [bug 25](bug-25-one-disk.md) costs.

**How it shows.** The bound on send to acknowledgement is one tick at p99. In the simulator `shards-local` took 696 ms, of which 10 were the relay's own sync, and `overload` 592.
`TestAcknowledgementsComeWithinATick` shows it.

**Cause.** Another node can sync an item only under a proof. That waits for the relay's tick, which alone is up to a whole one, and then for a fold and a round trip.
A proof between ticks would break promise 4, and so would the item's own.

**Availability.** A relay that has only one other node in reach answers `unconfirmed`, where it used to answer success. So does one whose tick outlasts the request:
2,098 first answers of 11,111 items in `an-overload-with-a-long-tick`, and two thirds with a tick of 3 s. Those items are carried, and the same bytes succeed when they are sent again, as the wallet does. The lab's clients don't.
`TestAtALongTickTheFirstAnswerIsSuccess` shows it. It was 4,156 while a relay looked at its waiting clients only four times a tick, and so gave up early.

**Why the item is not handed on at once.** Under steady load, promise 4 spaces the proofs on a link a tick apart, so an item that just misses one waits a tick, and the answer is due in 2 s. The one spare proof that it allows helps only a relay
that is nearly idle. **Left to try:** give pairs of links different phases. That needs several segments of one origin in a row, and a fold for each phase, and a long tick is chosen because the prover has no time for more folds.

**The audit** keeps the bound, and prints its miss as `MISSED`. A run still fails if the relay's own sync takes over a tick at p99, or the acknowledgement over two (three with faults or hostile members).
It also prints the `unconfirmed` that it does not count as refusals, and with no faults fails if there are more than the tick explains.
`tidewater search --family traitors --seed 17 --count 1` went beyond that, at 1,542 ms.
