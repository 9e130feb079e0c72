# Bug 1062: a builder that missed a batch vouches for none of the items that follow it (open)

**Found by** [the simulator's search](../fifth-search.md), in `basic` 270113279. It has not been shown on real processes.

**How it shows.** One builder of four is cut off while a batch is decided, and two others stop as the cut heals. A relay reaches the two that are up, and both cover its items in time. But only one vouches for them until the others return, 3.5 s later.
Requests end `unconfirmed`, and two stories say `replicated` late. Nothing is lost.

**Cause.** A builder vouches for a segment only once the segments that it links to are synced or have left its pool (`issuer.awaited`). The relay's chain of links leads to a segment of the missed batch.
Nobody offers that segment any more, and the builder settles a batch only when its engine delivers it, though it had pulled the notice.

The simulator's engine delivers a missed batch only to a builder that reaches a quorum (`consensus.tell`). A real builder may get the block from one peer, so the wait may be shorter there, or absent.

**Left to try.** No fix was attempted. Play the case on real processes first. If it shows, let a verified notice release the vouchers.

**Test.** `scenarios/open/seed-270113279-no-voucher-after-a-missed-batch.toml` is expected to fail.
