# Bug 562: more requests end `unconfirmed` when a gateway restarts under attack (fixed)

**Found by** [the review of allowances and order](../reviews/review-of-allowances-and-order.md). It is a cost of [vouching at once only within an allowance](../allowances.md), which came with a77c3d92.

**How it shows.** A gateway takes 2,700 items a second, and restarts while six relays of 60 flood. At most 1% of the requests for `replicated` may end `unconfirmed`. In the simulator, once each:

| also down | two builders of seven | the commit before | a77c3d92 |
| --- | --- | --- | --- |
| 18 relays | equivocate | 0.03% | 3.2% |
| one builder | censor | 0% | 6.6% |

No item was late or lost.

**Cause.** A relay that has restarted has forgotten its load, so it signs its segments as excess. Builders vouch for those only after asking each other, which beside hostile ones takes a tick more.
That alone fits in a request. We printed each `unconfirmed` answer of the first row, and all had also waited 500 to 1,250 ms for credit.

**Fix.** That of [bug 545](bug-545-a-gateways-load-leaps.md): the wait for credit now leaves as much time as vouchers have lately taken.
On seeds 1 to 4, simulated, the first row went from 1.1, 0.3, 1.4 and 0% to 0.06, 0, 0.08 and 0%. The second row had none on three seeds, before or after.

**Not built.** The relay could count the segments of its checkpoint as load. But builders may never have had those, and would then keep less room than it claims.

**Test.** `a-gateway-returns-among-hostile-builders` failed without the fix, and passed with it. A fix for bug 520 made it fail again for a time: see [bug 941](bug-941-a-second-round-before-a-voucher.md).
