# Bug 941: a gateway's vouchers take a second round while builders are hostile or down (open)

**Found by** the simulated scenarios, as the cost of a fix for [bug 520](bug-520-large-orphans-are-late.md).

**How it shows.** As in [bug 562](bug-562-excess-is-unconfirmed-under-attack.md): a gateway restarts beside two hostile builders of seven, and 3.3% to 3.6% of the requests end `unconfirmed`, where 1% may. With one round the first scenario had 0.08%. No item is late or lost.

**Cause.** Most of its segments are excess. Unless every builder says that it keeps such a segment, the builders ask each other twice before they vouch.

**Tried.** A builder asks again at once, and has a third question in a tick. That was kept, since it mends the vouchers of a backlog. It does not mend these runs.

**Left to try.** The late requests were not traced. A builder could tell the others unasked when a segment is secured.

**Expected failures:** `open/seed-56016-a-gateway-returns` and `open/a-gateway-returns-among-hostile-builders`. The second passed by chance for a while, after [calls' proofs took turns](../proofs-in-calls.md).

**It has failed again** since relays [ask one question](../one-question.md). Simulated, with seeds 1 to 5, the share of `unconfirmed` was 0.8, 2.2, 0.4, 0.0 and 0.2% before, and is 2.1, 1.3, 3.3, 0.0 and 0.4%. Five seeds don't tell chance from a small cost.
With seed 3, the gateway's first segments after it turned ready had enough vouchers 1.4 to 2 s after their rows began, and those vouchers cleared every item, so no answer waited for a fate. Asking for no fates of its inherited items changed nothing.
