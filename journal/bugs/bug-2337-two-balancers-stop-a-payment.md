# Bug 2337: two balancers stopped one payment in ten (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** With two balancers before ten relays, 8 of 60 calls ended as undecided, for too few nodes.

**Cause.** One poll that reached one relay twice was taken to show that the addresses were wrong.

**Fix.** Such a poll is tried up to eight more times, and each try closes its connections, so that the balancers choose again.

**Cost.** A wallet whose addresses are really too few makes eight more polls before it says so.

**Tests.** `TestWhoseWordEndsAnItem` and `test_a_balancer_that_first_leads_to_another_addresses_relay_is_dialled_again`.
