# Bug 144: the pool listed expired items as pending

**Found by** a tester of clients and connectors.

**How it showed.** `/v1/pool` listed an item 29 s after its expiry, and a seal of what it listed was `unknown_item`.

**Cause.** A segment stays until its last item expires, and a page had all of each.

**Fix.** A page leaves out what has expired by the builder's time, at no cost.

**Test.** `TestThePoolListsNoExpiredItem` fails without it.

**Attacked** by a tester who did not write it. The first case no longer shows on real processes: six segments that each had an expired item listed only the live ones. In another run a seal of what the pool listed succeeded.
