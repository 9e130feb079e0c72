# Bug 2273: `after` is refused just after a repeat was answered `replicated` (open)

**Found by** an independent test, on real processes.

**How it shows.** An item ends `unconfirmed` while builders are paused. Its client sends it again, hears `replicated`, and sends the next with `after`. That gets `out_of_order` until the first is final. No order is broken.

**Cause.** A segment has room for ten links, so a relay links to a late segment only if a first submission waits for it (`outbox/links.go`).

**Left to try.** A repeat could get a link while most of the room is free. That was not built: the links that it takes could later push out one on which a promised order rests, and repeats of a whole backlog would still be refused.

**Test.** `TestAnItemIsFollowedOnceItsRepeatIsToldAsReplicated` is expected to fail.
