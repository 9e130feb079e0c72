# Bug 996: a relay that was not ready kept `send_bulk.py`'s bundles too large (closed)

**Found by** an independent test of [bug 896](bug-896-outages-shrink-bundles-for-good.md)'s fix, on real processes.

**How it showed.** One relay had a quota of 5, and the other was not ready. Five runs paid nothing.

**Cause.** Bundles shrank only after certain codes. The wallet raises one relay's error, and `not_ready` outweighs `oversized`.

**Fix.** The error lists the other relays' in `Problem.others`, and the recipe reads them all. After any other failure, bundles also shrink tenfold, until the try has about 30. The first case now pays at its second run.

**Cost.** After an outage, a small file takes up to 30 proofs.

**Test.** `test_each_new_try_has_smaller_bundles`, which again demands that after any failure, and `test_bundles_become_many_only_if_some_relay_refused_their_size`.
