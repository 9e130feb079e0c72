# Bug 896: after three failed tries, `send_bulk.py` could not pay a large file (closed)

**Found by** an independent test of [bug 857](bug-857-bulk-bundles-stay-too-large.md)'s fix, on real processes and three busy cores.

**How it showed.** Three tries of 3,000 lines expired, for a reason other than their size. The fourth, on a healthy network, made 3,000 proofs, grew the books to 421 MB, and paid nothing.

**Cause.** Every failed try cut the bundles to a tenth, for good. The first single item expired while the others were proven.

**Fix.** Later tries have bundles of 100. They shrink only after `oversized`, `over_quota` or `checker_failing`, and such a try signs 500 bundles at most. The first case now pays in 27 s, and both of bug 857's at their second run.

**Cost.** A checker that is down still shrinks a file's bundles. A large file then takes several runs.

**Test.** `test_bundles_become_many_only_if_some_relay_refused_their_size`. This fix caused [bug 996](bug-996-an-unready-relay-hides-a-quota.md).
