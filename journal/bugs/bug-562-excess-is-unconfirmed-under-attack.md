# Bug 562: more requests end `unconfirmed` when a gateway restarts under attack (open)

**Found by** [the review of allowances and order](../reviews/review-of-allowances-and-order.md). It is a cost of [vouching at once only within an allowance](../allowances.md), which came with a77c3d92.

**How it shows.** A gateway takes 2,700 items a second, and restarts while six relays of 60 flood. At most 1% of the requests for `replicated` may end `unconfirmed`. In the simulator, once each:

| also down | two builders of seven | the commit before | a77c3d92 |
| --- | --- | --- | --- |
| 18 relays | equivocate | 0.03% | 3.2% |
| one builder | censor | 0% | 6.6% |

No item was late or lost.

**Cause,** by reading only. A relay that has restarted has forgotten its load, so it signs most of its segments as excess. Builders vouch for those only after asking each other, and hostile builders need not help.

**Test.** `scenarios/open/a-gateway-returns-among-hostile-builders.toml` is the first row, on another seed. Its first seed, 56016, passes at 8a60a6c6 with no fix aimed at it, and is now a regression test.
Of seeds 1 to 6 there, two show the bug: 1.1% with seed 1, and 1.4% with seed 3, which the file has.

**Left to try.** Counting the load of the segments in the relay's checkpoint, as its warm-up of credit does.
