# Bug 973: one run with a fast clock wedged a recipe (closed)

**Found by** an independent test on real processes.

**How it showed.** `pay_once.py` and `send_bulk.py` ran once with a clock an hour fast. With the right time, both were still waiting after 150 s.

**Cause.** `Wallet.check_clock` looked only for a slow clock, so the recipes saved items that no relay would take for an hour.

**Fix.** It refuses a clock that is over 120 s off either way. In the rerun both recipes refused, and then paid in 4 s. A smaller error delays a payment by at most that error. An item that is already saved must still be waited for, since it will become valid.

**Cost.** None.

**Test.** `test_a_clock_that_is_far_off_either_way_is_refused` failed before.
