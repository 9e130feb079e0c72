# Bug 2374: a lying builder passes for a relay (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** One builder of four said `never` and left `node` out, while the wallet could reach no other. `fate` printed `never` of an included item. f4aad09f does the same.

**Cause.** Builders are accepted among the relays' addresses, and only a node's own word says which kind it is. `countAs` takes a node with no seat for a relay.

**Left to try.** Need the larger of the two thresholds from those addresses.

**Test.** `TestOneBuilderThatHidesItsSeatTellsNoNever` is expected to fail.
